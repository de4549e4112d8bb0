#!/usr/bin/env python3
"""An empty file is copied to another folder. A colleague fills it, and then the original is deleted.
A move may delete only what it has copied. CONTROL=1: it has a line when it is copied.
"""
import time

from harness import CONTROL, expect, play_on_demo
from twofolders import folders


def test(demo, a, b):
    folders(demo, "other")
    a.sh("echo 1 > notes" if CONTROL else "touch notes")
    demo.settle()
    a.sh("cp notes ../other")
    demo.settle()
    b.sh("echo theirs >> notes")
    demo.settle()
    a.sh("rm notes")
    time.sleep(1)
    demo.settle()
    expect("notes" in b.files(), f"the colleague's unread text is in neither folder: {b.files('../other')}; status says {a.says() + b.says()}")
    return "it stays"


play_on_demo(test)
