#!/usr/bin/env python3
"""A container has a directory as a volume, and a private one mounted within it. The folder is renamed 20 times, and a colleague moves
the directory as often and puts another in its place. Programs on the host keep looking for the new names, and for the folder's old one.
HOW=old: they look for the directory's old name too. CONTROL=1: nothing looks.

The private volume must stay mounted.
"""
import os
from pathlib import Path

from boxes import Box
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, node, colleague):
    node.sh("mkdir -p job0/keys")
    demo.settle()
    private = demo.plain / "private"
    private.mkdir()
    (private / "key").touch()
    box = Box(demo, "--bind", node / "job0", "/job", "--bind", private, "/job/keys")
    here, there, folder = Path(node.mount), Path(colleague.mount), "shared"

    def survives(what, change, paths):
        lookers = [demo.start("bash", "-c", 'while :; do [ -d "$0" ]; done', path) for path in paths if not CONTROL]
        change()
        demo.settle()
        for looker in lookers:
            looker.kill(), looker.wait()
        expect(box.sh("ls /job/keys") == (0, "key"), f"the private volume was unmounted by {what}")

    def move(old, new):
        os.rename(there / folder / old, there / folder / new)
        os.rename(there / folder / "next", there / folder / old)

    def rename(new):
        demo.admin("folder", "rename", folder, new)
        given(until(lambda: all(new in os.listdir(d.mount) for d in demo.devices)), "the folder was not renamed")

    for i in range(20):
        old, new = f"job{i}", f"job{i + 1}"
        (here / folder / "next").mkdir()
        demo.settle()
        sought = [new, old] if os.environ.get("HOW") == "old" else [new]
        survives(f"move {i}", lambda: move(old, new), [here / folder / name for name in sought])
        survives(f"the folder's rename {i}", lambda: rename(f"film{i}"), [here / folder, here / f"film{i}"])
        folder = f"film{i}"
    return "the private volume stayed"


play_on_demo(test)
