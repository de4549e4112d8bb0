#!/usr/bin/env python3
"""A job renames its output, writes a marker, and then begins its next output under the old name. No fault.

The marker must not show on another device without the renamed file. The upload limit only makes the gap long enough to see.
CONTROL=1: the next output has another name.
"""
import os
import time

from harness import CONTROL, Wrong, given, play_on_demo, save, until


def test(demo, dev1, dev2):
    dev1.vouch("limit", "--upload", "1MiB")
    for n in range(4):  # On a busy machine, one round may be slower than the rename's 400 ms.
        save(dev1 / "current.dat", b"result %d\n" % n)
        demo.settle()
        preview = os.urandom(5 << 20)
        os.rename(dev1 / "current.dat", dev1 / f"take{n}.dat")
        save(dev1 / f"DONE{n}", b"take%d.dat is ready\n" % n)
        save(dev1 / f"preview{n}.dat", preview)
        save(dev1 / ("next.dat" if CONTROL else "current.dat"), b"the next result, after %d\n" % n)
        given(until((dev2 / f"DONE{n}").exists, 60), "the marker never came")
        began, there = time.monotonic(), (dev2 / f"take{n}.dat").exists()
        if not there:
            given(dev2.status()["connected"], "dev2 is not connected")
            until((dev2 / f"take{n}.dat").exists, 60)
            order = [os.path.basename(e["path"]) for e in dev2.json("log", dev2.shared)][-4:]
            raise Wrong(f"dev2 showed DONE{n} for {time.monotonic() - began:.1f} s with no take{n}.dat. The log ends {order}")
    return "each marker came with the file that was renamed before it"


play_on_demo(test)
