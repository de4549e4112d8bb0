#!/usr/bin/env python3
"""A container has the folder as a volume, and a private directory mounted within it (-v film/job:/job -v private:/job/keys).

An administrator renames the folder. The kernel then unmounts the private volume,
and what the job goes on writing at the same path reaches every member.
"""
import os
import time

from boxes import Box
from harness import CONTROL, expect, given, play_on_demo, run, until


def test(demo, node, colleague):
    node.sh("mkdir -p job/keys; echo scene > job/scene.txt")
    demo.settle()
    private = demo.plain / "private"
    private.mkdir()
    box = Box(demo, "--bind", node / "job", "/job", "--bind", private, "/job/keys")
    given(box.sh("echo first > /job/keys/first")[0] == 0 and (private / "first").exists(), "the private volume does not work")
    if CONTROL:
        colleague.sh("echo more >> job/scene.txt")
    else:
        demo.admin("folder", "rename", "shared", "film")
        given(until(lambda: all("film" in os.listdir(d.mount) for d in demo.devices)), "the folder was not renamed")
    demo.settle()
    time.sleep(1.5)
    code, said = box.sh("echo licence-key-4711 > /job/keys/session")
    demo.settle()
    leaked = run("grep", "-rl", "licence-key-4711", colleague.mount, check=False).stdout.split()
    expect(not leaked, f"the job wrote to its private volume, and the colleague has it as {[os.path.relpath(p, colleague.mount) for p in leaked]}; "
                       f"the volume has only {os.listdir(private)}")
    return f"what the job wrote stayed private (exit {code} {said})"


play_on_demo(test)
