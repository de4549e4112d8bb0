#!/usr/bin/env python3
"""If, during a move between folders, a colleague "adds to its directory", "that stays" (internal/device/sync/README.md).

A user moves a directory to another folder with mv. While mv is copying, a colleague saves a new file in it, and
`vouch wait` confirms the save. No fault. Afterwards the file must be in one folder or the other.
CONTROL=1: the colleague saves before mv begins.
"""
import os
import time

from harness import CONTROL, expect, given, play_on_demo, until

COUNT = 300


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    for device in a, b:
        demo.admin("member", "add", "two", device.name)
    given(until(lambda: (a.mount / "two").is_dir() and (b.mount / "two").is_dir(), 60), "the second folder did not appear")
    a.sh(f"mkdir project; for i in $(seq {COUNT}); do echo $i > project/f$i; done")
    demo.settle()

    def save():
        b.sh("echo a day of work > project/report.txt")
        b.wait()
        given(until((a / "project/report.txt").exists), "the save did not arrive")

    if CONTROL:
        save()
    copy = a.mount / "two/project"
    mv = demo.start("mv", a / "project", copy, cwd="/")
    while mv.poll() is None and not (copy.exists() and os.listdir(copy)):
        pass
    demo.suspend(mv.pid)  # Stands for a directory that takes a while to copy.
    given(len(os.listdir(copy)) < COUNT, "mv was too fast")
    if not CONTROL:
        save()
    demo.wake(mv.pid)
    mv.wait()
    time.sleep(2)
    demo.settle()
    found = [*b.files().values(), *b.files("../two").values()]
    expect(b"a day of work\n" in found, f"mv exited {mv.returncode}, and the colleague's confirmed save is in neither folder; "
           f"dev1 says {a.says()} and dev2 says {b.says()}")
    return "the colleague's file stayed"


play_on_demo(test)
