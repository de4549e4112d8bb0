#!/usr/bin/env python3
"""The block servers rebuild their indexes while the storage that they share fails reads for 5 s. No byte of a pack is harmed.
CONTROL=1: they rebuild with no read errors."""
import glob
import os
import shutil
import time

from harness import CONTROL, eventually, given, play, put, say, settle, small, start_unreadable


def story(w):
    c, data = small(w), os.urandom(2 << 20)
    ana = c.device("ana")
    put(f"{ana.shared}/work.raw", data)
    settle(ana)
    given(eventually(lambda: c.admin("fsck", check=False).returncode == 0, 30, 1), "no third copy")
    ana.stop(), c.stop_all(), c.start("meta", wait=False)
    faults = []
    for s in c.of("block"):
        shutil.rmtree(f"{s.data}/index")
        packs = [p for p in glob.glob(f"{s.data}/**", recursive=True) if os.path.isfile(p) and "pack" in p[len(str(s.data)):]]
        s.start() if CONTROL else faults.append(start_unreadable(w, s, packs))
    time.sleep(5)
    [t.stop() for t in faults]
    say(c["block1"].tail(5))
    time.sleep(3)
    c.stop_all(), c.start()
    whole = eventually(lambda: c.admin("fsck", "--repair", check=False).returncode == 0, 20, 2)
    say(c.admin("fsck", check=False).stdout)
    return whole, "the block is there" if whole else "after 5 s of read errors the block is lost on all three servers, though their disks are sound"


play(story)
