#!/usr/bin/env python3
"""A program keeps a file open for writing, as for a lock, and never writes through that. A colleague's save arrives.
Twice, the program then reads the whole file afresh, adds a line and saves it. No fault.

It has read the current content each time, so both lines must be in the file. CONTROL=1: the old descriptor is closed first.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, save


def test(demo, dev1, dev2):
    dev1.sh("echo first > list.txt")
    demo.settle()
    with open(dev2 / "list.txt", "r+b") as old:
        dev1.sh("echo colleague >> list.txt")
        demo.settle()
        if CONTROL:
            old.close()
        for line in b"mine 1\n", b"mine 2\n":
            text = (dev2 / "list.txt").read_bytes()
            given(b"colleague" in text, "the colleague's save has not arrived")
            save(dev2 / "list.txt", text + line)
            time.sleep(3)
            demo.settle()
    demo.settle()
    files = dev1.files()
    expect(files == {"list.txt": b"first\ncolleague\nmine 1\nmine 2\n"}, f"the folder ends as {files}")
    return "both lines are in the file, and there is no conflict copy"


play_on_demo(test)
