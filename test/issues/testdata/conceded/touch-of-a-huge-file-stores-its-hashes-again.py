#!/usr/bin/env python3
"""A sparse file of 256 GiB is touched 20 times. It is right if the metadata server writes under 10 MiB for that.
CONTROL=1: the file has 1 MiB."""
import re
import time

from harness import CONTROL, play, settle, small


def story(w):
    c = small(w)
    ana = c.device("ana")
    ana.dash(f"truncate -s {'1M' if CONTROL else '256G'} shared/disk.raw"), settle(ana, seconds=100), time.sleep(3)
    written = lambda: int(re.search(r"wchar: (\d+)", open(f"/proc/{c['meta1'].pid}/io").read())[1])
    before = written()
    for i in range(20):
        ana.dash("touch shared/disk.raw"), ana.in_sync()
    took = (written() - before) / (1 << 20)
    return took < 10, f"20 touches made the metadata server write {took:.1f} MiB, to its disk and its peers"


play(story)
