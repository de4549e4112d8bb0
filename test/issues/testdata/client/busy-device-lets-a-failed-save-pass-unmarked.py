#!/usr/bin/env python3
""""A save is marked if its program fails within a minute after it has left" (internal/device/programs/README.md).

A program replaces a file with the first half of a new one, and closes it. Another job saves 300 files of its own.
Then the first program is killed. Its half must be marked. CONTROL=1: the other job saves 100 files.
"""
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, until

WRITER = """
with open("table.txt", "w") as f: f.write("1\\n")
print(flush=True); input()
"""
OTHER = f"""
files = [open(f"frames/{{i}}.txt", "w") for i in range({100 if CONTROL else 300})]
for f in files: f.write(f.name); f.flush()
for f in files: f.close()
print(flush=True); input()
"""


def test(demo, a, b):
    def start(code):
        program = demo.start(sys.executable, "-S", "-c", code, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        given(program.stdout.readline(), "a program has ended")
        return program

    a.sh("seq 50 > table.txt; mkdir frames")
    demo.settle()
    writer, began = start(WRITER), time.monotonic()
    given(until(lambda: (b / "table.txt").stat().st_size == 2), "the save did not leave")
    start(OTHER)
    time.sleep(3)
    a.wait()
    writer.kill()
    given(time.monotonic() - began < 40, "the machine is too slow")
    is_marked = until(lambda: any("table.txt" in said for said in a.says()), 10)
    expect(is_marked, f"the writer was killed seconds after its save left, and nothing is marked: dev2 has {(b / 'table.txt').read_bytes()}")
    return "the save is marked"


play_on_demo(test)
