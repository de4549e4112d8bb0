#!/usr/bin/env python3
"""The block servers rebuild their indexes while the storage that they share fails reads for 5 s. No byte of a pack is harmed.
CONTROL=1: they rebuild with no read errors."""
from scenes import *


def story(w):
    c, data = small(w), os.urandom(2 << 20)
    ana = c.device("ana")
    put(ana.shared + "/work.raw", data)
    settle(ana)
    need(until(lambda: c.admin("fsck").returncode == 0, 30, 1), "no third copy")
    ana.stop(), c.stop_all(), c.start("meta", wait=False)
    faults = []
    for s in c.of("block"):
        shutil.rmtree(s.data + "/index")
        packs = [p for p in glob.glob(s.data + "/**", recursive=True) if os.path.isfile(p) and "pack" in p[len(s.data):]]
        s.start() if CONTROL else faults.append(start_unreadable(w, s, packs))
    time.sleep(5)
    [t.stop() for t in faults]
    say(c["block1"].tail(5))
    time.sleep(3)
    c.stop_all(), c.start()
    whole = until(lambda: c.admin("fsck", "--repair").returncode == 0, 20, 2)
    say(c.admin("fsck").stdout)
    return whole, "the block is there" if whole else "after 5 s of read errors the block is lost on all three servers, though their disks are sound"


main(story)
