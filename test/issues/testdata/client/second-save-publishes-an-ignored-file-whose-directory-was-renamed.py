#!/usr/bin/env python3
"""An editor saves a new file, which is ignored. A colleague renames its directory, with the rules in it, and makes a new one.
The editor saves again. No server may get its text. CONTROL=1: it has also read the file.
"""
import time

from harness import CONTROL, expect, play_on_demo
from twofolders import program


def test(demo, a, b):
    a.sh("mkdir show; echo db.cfg > show/.vouchignore")
    demo.settle()
    do = program(demo, a.shared)
    do("text = 'password=hunter2'; P('show/db.cfg').write_text(text)")
    if CONTROL:
        do("P('show/db.cfg').read_text()")
    demo.settle()
    b.sh("mv show show-2026; mkdir show")
    demo.settle()
    do("P('show/db.cfg').write_text(text + 'port=2')")
    time.sleep(2.5)
    demo.settle()
    leaked = [path for path, data in b.revisions() if b"hunter2" in data]
    expect(not leaked, f"a colleague reads the password in {leaked}; its owner is told {a.says()}")
    return "it stayed"


play_on_demo(test)
