#!/usr/bin/env python3
"""A program has a file on demand open read-write, has written nothing, and has read only its end. The file is raw data whose size is a multiple of 512.
A colleague saves it and then a marker. No fault.

The program reads the marker and opens the name afresh, so it must get the new revision: the file is no database.
CONTROL=1: the file is one byte longer.
"""
import os

from harness import CONTROL, expect, given, play_on_demo, save, until


def last_record(path, mode="rb"):
    f = open(path, mode, buffering=0)
    f.seek(-6, os.SEEK_END)
    return f, f.read().decode()


def test(demo, dev1, dev2):
    size = (8 << 20) - 6 + CONTROL
    save(dev1 / "frames.raw", os.urandom(size) + b"take 1")
    demo.settle()
    dev2.vouch("evict", dev2 / "frames.raw")
    held, first = last_record(dev2 / "frames.raw", "r+b")
    given(first == "take 1", "the first revision did not arrive")
    save(dev1 / "frames.raw", os.urandom(size) + b"take 2")
    save(dev1 / "DONE", b"take 2")
    demo.settle()
    given((dev2 / "DONE").read_text() == "take 2", "the marker did not arrive")
    def is_new():
        f, record = last_record(dev2 / "frames.raw")
        f.close()
        return record == "take 2"
    expect(until(is_new, 11), f"11 s after the marker and `wait`, a fresh open of frames.raw still reads take 1. dev2 lists {sorted(os.listdir(dev2.shared))}, and says {dev2.says()}")
    held.close()
    return "a fresh open read the revision that the marker stands for"


play_on_demo(test)
