#!/usr/bin/env python3
"""One program is the only writer that out.dat has ever had. The file is evicted, and in a pause one read of it gives EIO.
Connected again, the program writes it anew three times, each time followed by a marker.

Nobody else has saved it, so the name must have the last save. CONTROL=1: it does not try the read.
"""
import contextlib
import os

from harness import CONTROL, expect, given, play_on_demo, save


def test(demo, dev1, dev2):
    save(dev1 / "out.dat", b"take 0")
    demo.settle()
    dev1.vouch("evict", dev1 / "out.dat")
    dev1.pause()
    with contextlib.suppress(OSError):
        given(CONTROL or not (dev1 / "out.dat").read_bytes(), "the read did not fail")
    dev1.resume()
    for take in b"take 1", b"take 2", b"take 3":
        save(dev1 / "out.dat", take)
        save(dev1 / "DONE", take)
        demo.settle()
    got = dev2.files()
    expect(got == {"DONE": b"take 3", "out.dat": b"take 3"}, f"dev2 has {got}")
    return f"the name has the last save, among {sorted(os.listdir(dev2.shared))}"


play_on_demo(test)
