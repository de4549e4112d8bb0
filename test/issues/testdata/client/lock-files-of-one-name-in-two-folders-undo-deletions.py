#!/usr/bin/env python3
"""A job takes a flock on an empty .lock in a directory of each of two folders, and copies nothing. A colleague edits a file in the first.
Its owner reads the edit, and deletes the directory. That must stand. CONTROL=1: the second lock has another name.
"""
import time

from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders


def test(demo, a, b):
    need("flock")
    folders(demo, "archive")
    b.sh("mkdir job ../archive/reports; touch job/.lock; echo one >job/notes")
    demo.settle()
    a.sh(f"flock job/.lock flock ../archive/reports/.{'other' if CONTROL else 'lock'} true")
    demo.settle()
    b.sh("echo two >>job/notes")
    demo.settle()
    a.sh("cat job/notes; rm -r job")
    time.sleep(1)
    demo.settle()
    expect(not b.files(), f"{sorted(b.files())} came back: {a.says()}")
    return "the deletion stands"


play_on_demo(test)
