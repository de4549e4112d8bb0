#!/usr/bin/env python3
"""A script writes a list that it keeps in a variable, and counts its lines for its log. A colleague adds a line.
The script counts again, and writes the list with one more item. The colleague's line must survive. CONTROL=1: it does not count again.
"""
import subprocess

from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    again = "" if CONTROL else "n=$(wc -l <f);"
    script = demo.start("bash", "-c", f"v=$(seq 3); echo \"$v\" > f; n=$(wc -l <f); echo; read x; {again} echo \"$v\" 4 > f; true",
                        cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    demo.settle()
    b.sh("echo theirs >> f")
    demo.settle()
    script.communicate(b"\n")
    demo.settle()
    files = b.files()
    expect(any(b"theirs" in data for data in files.values()), f"the colleague's line is in no file: {files}; they are told {b.says()}")
    return "the stale save is a conflict copy"


play_on_demo(test)
