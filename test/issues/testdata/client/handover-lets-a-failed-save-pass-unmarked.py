#!/usr/bin/env python3
""""A save is marked if its program fails within a minute after it has left" (internal/device/programs/README.md).

A program replaces a file with the first half of a new one, and closes it. Seconds later the client is restarted by
SIGHUP, and then the program is killed. The half must be marked. CONTROL=1: there is no restart.
"""
import signal
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, until

WRITER = """
with open("table.txt", "w") as f: f.write("1\\n")
print(flush=True); input()
with open("table.txt", "a") as f: f.write("the rest\\n")
"""


def test(demo, a, b):
    a.sh("seq 50 > table.txt")
    demo.settle()
    writer = demo.start(sys.executable, "-S", "-c", WRITER, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(writer.stdout.readline(), "the writer has ended")
    began = time.monotonic()
    given(until(lambda: (b / "table.txt").stat().st_size == 2), "the save did not leave")
    if not CONTROL:
        a.restart(signal.SIGHUP)
    time.sleep(1)
    writer.kill()
    given(time.monotonic() - began < 40, "the machine is too slow")
    is_marked = until(lambda: any("table.txt" in said for said in a.says()), 10)
    expect(is_marked, f"the writer was killed seconds after its save left, and nothing is marked: dev2 has {b.files()}")
    return "the save is marked"


play_on_demo(test)
