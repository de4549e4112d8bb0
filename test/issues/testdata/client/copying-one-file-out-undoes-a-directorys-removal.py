#!/usr/bin/env python3
"""One file of a directory is copied to another folder. A colleague adds another. The user reads that, removes the directory
and makes it anew. Nothing was moved, and nothing unread was deleted. CONTROL=1: nothing is copied.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import folders, program


def test(demo, a, b):
    folders(demo, "two")
    a.sh("mkdir out; echo poster > out/x" + ("" if CONTROL else "; cp out/x ../two/"))
    demo.settle()
    b.sh("echo old > out/y")
    demo.settle()
    user = program(demo, a.shared)
    user("P('out/y').read_text(); os.system('rm -r out; mkdir out'); P('out/y').write_text('rebuilt')")
    demo.settle()
    expect(b.files() == {"out/y": b"rebuilt"}, f"the folder has {b.files()}; {a.says()}")
    return "the directory is as it was rebuilt"


play_on_demo(test)
