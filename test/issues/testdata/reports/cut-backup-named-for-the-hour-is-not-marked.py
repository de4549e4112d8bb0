#!/usr/bin/env python3
"""A new cut file whose name ends in a full hour, as a cron job's does, is taken for the first piece of a split and is not marked.

CONTROL=1: the job runs at a quarter past.
"""
import gzip
import os
import time

from harness import CONTROL, expect, play_on_demo, run
from saves import state


def test(demo, a, b):
    (demo.plain / "cut").write_bytes(gzip.compress(os.urandom(1 << 20))[:256 << 10])
    names = [stem + ("15" if CONTROL else "00") for stem in ("db.sql.gz.2027-01-09T03:", "site.tar.gz-2027-01-09_03-")]
    for name in names:
        run("cp", demo.plain / "cut", a / name)
    time.sleep(2.5)
    demo.settle()
    unmarked = [name for name in names if state(a, name) == "synced"]
    expect(not unmarked, f"these cut archives synced with no mark: {unmarked}")
    return "both cut archives were marked"


play_on_demo(test)
