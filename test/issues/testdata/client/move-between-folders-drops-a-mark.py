#!/usr/bin/env python3
""""A mark survives moves" (docs/attention.md).

A failed program leaves half a file, which is marked. Its directory is then moved to another folder with mv. The half
file must still be marked. CONTROL=1: it is moved within its folder.
"""
import os
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, until

WRITER = """
with open("project/table.txt", "w") as f: f.write("1\\n")
print(flush=True); input()
"""


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    for device in a, b:
        demo.admin("member", "add", "two", device.name)
    given(until(lambda: (a.mount / "two").is_dir() and (b.mount / "two").is_dir(), 60), "the second folder did not appear")
    a.sh("mkdir project; seq 50 > project/table.txt")
    demo.settle()
    writer = demo.start(sys.executable, "-S", "-c", WRITER, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(writer.stdout.readline(), "the writer has ended")
    given(until(lambda: (b / "project/table.txt").stat().st_size == 2), "the save did not leave")
    writer.kill()
    state = lambda path: os.getxattr(path, "user.vouch.state").decode()
    given(until(lambda: state(b / "project/table.txt") == "doubted"), "the save was not marked")
    there = "moved" if CONTROL else "../two/project"
    a.sh(f"mv project {there}")
    time.sleep(2)
    demo.settle()
    moved = b / there / "table.txt"
    expect(not moved.exists() or state(moved) == "doubted",
           f"after the move the half file is {state(moved)!r} on dev2; dev1 says {a.says()} and dev2 says {b.says()}")
    return "the mark moved with the file"


play_on_demo(test)
