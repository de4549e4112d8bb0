#!/usr/bin/env python3
"""A sparse file of 256 GiB is touched 20 times. It is right if the metadata server writes under 10 MiB for that.
CONTROL=1: the file has 1 MiB."""
from scenes import *


def story(w):
    c = small(w)
    ana = c.device("ana")
    ana.sh(f"truncate -s {'1M' if CONTROL else '256G'} shared/disk.raw"), settle(ana, limit=100), time.sleep(3)
    written = lambda: int(re.search(r"wchar: (\d+)", open(f"/proc/{c['meta1'].proc.pid}/io").read())[1])
    before = written()
    for i in range(20):
        ana.sh("touch shared/disk.raw"), ana.wait()
    took = (written() - before) / (1 << 20)
    return took < 10, f"20 touches made the metadata server write {took:.1f} MiB, to its disk and its peers"


main(story)
