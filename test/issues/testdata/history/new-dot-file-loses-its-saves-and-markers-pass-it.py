#!/usr/bin/env python3
"""A job saves a new file, .progress, every 50 ms, each time with fsync and close. No fault.

Every save must become a revision, and a marker that is written in between must not show without the file.
NAME=shot.000123 or NAME=temp_log.csv does the same. CONTROL=1: the file is called progress.
"""
import os
import time

from harness import CONTROL, expect, play_on_demo, save


def test(demo, dev1, dev2):
    name, saves, absent = "progress" if CONTROL else os.environ.get("NAME", ".progress"), [b"step %d\n" % i for i in range(100)], []
    demo.settle()
    for i, text in enumerate(saves):
        save(dev1 / name, text)
        if i == 3:
            save(dev1 / "STARTED", b"see " + name.encode())
        if (dev2 / "STARTED").exists() and not (dev2 / name).exists():
            absent.append(time.monotonic())
        time.sleep(0.05)
    demo.settle()
    kept = {data for _, data in dev2.revisions() + dev1.quarantined()}
    lost = [text for text in saves if text not in kept]
    expect(not lost and not absent, f"{len(lost)} of {len(saves)} fsynced saves of {name} are in no revision and not in quarantine;"
           f" dev2 showed the marker without the file for {absent[-1] - absent[0] if absent else 0:.1f} s; status says {dev1.says()}")
    return "every save is a revision, and the marker came with the file"


play_on_demo(test)
