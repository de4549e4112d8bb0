#!/usr/bin/env python3
"""A program finds no file at a name. A colleague saves one there, the client restarts, and the program saves its own.
That must be a conflict copy. CONTROL=1: no restart.
"""
import signal

from harness import CONTROL, expect, play_on_demo
from twofolders import program


def test(demo, a, b):
    do = program(demo, a.shared)
    do("assert not os.path.exists('notes')")
    b.sh("echo theirs > notes")
    demo.settle()
    if not CONTROL:
        a.restart(signal.SIGHUP)
    do("P('notes').write_text('mine')")
    demo.settle()
    expect(b"theirs\n" in b.files().values(), f"the colleague's unread file is replaced: {b.files()}; they are told {[s[:130] for s in b.says()]}")
    return "it made a conflict copy"


play_on_demo(test)
