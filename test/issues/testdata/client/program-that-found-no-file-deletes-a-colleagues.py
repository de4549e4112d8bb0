#!/usr/bin/env python3
""""A program that found no file at a path has known that path", so it may not destroy what has come since.

A program finds no result.txt, and sets to work. A colleague saves one meanwhile. The program then saves as a linker or
`install` does: it removes the name, and makes the file anew. The colleague's text must stay, under that name or as a
conflict copy. CONTROL=1: the program overwrites the name, which does give a conflict copy.
"""
import subprocess
import sys

from harness import CONTROL, expect, given, play_on_demo

PROGRAM = f"""
import os
assert not os.path.exists("result.txt")
print(flush=True); input()
{"" if CONTROL else "os.remove('result.txt')"}
with open("result.txt", "w") as f: f.write("the program's result\\n")
"""


def test(demo, a, b):
    program = demo.start(sys.executable, "-S", "-c", PROGRAM, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(program.stdout.readline(), "the program has ended")
    b.sh("echo the work of a colleague > result.txt")
    demo.settle()
    program.communicate(b"\n")
    demo.settle()
    files = b.files()
    expect(any(b"colleague" in text for text in files.values()), f"the colleague's unread file was replaced with no conflict copy: dev2 has {files}")
    return "the colleague's text stayed"


play_on_demo(test)
