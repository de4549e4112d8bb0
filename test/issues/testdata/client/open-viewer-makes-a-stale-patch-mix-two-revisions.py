#!/usr/bin/env python3
"""A stale patch gives a conflict copy of the revision that it knew, patched. Here another program merely has the file open,
read-only, and has read nothing. CONTROL=1: it has not.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import program


def test(demo, a, b):
    a.sh("printf 'aaaa bbbb cccc' > f")
    demo.settle()
    editor, viewer = program(demo, a.shared), program(demo, a.shared)
    editor("P('f').read_text()")
    b.sh("sed -i 's/^/HEADER /' f")
    demo.settle()
    if not CONTROL:
        viewer("h = open('f')")
    editor("h = open('f', 'r+b'); h.seek(5); h.write(b'MINE'); h.close()")
    viewer("h = None")
    demo.settle()
    files = b.files()
    expect(sorted(files.values()) == [b"HEADER aaaa bbbb cccc", b"aaaa MINE cccc"], f"the folder has {files}")
    return "each has the file that they meant"


play_on_demo(test)
