#!/usr/bin/env python3
"""The servers' three copies of a block rot, unnoticed. Ana evicts the file, whose last good copy she has.
CONTROL=1: she does not, and `fsck --repair` mends the servers from her."""
from scenes import *


def story(w):
    c, data = small(w), os.urandom(3 << 20)
    ana = c.device("ana")
    put(ana.shared + "/plate.raw", data)
    settle(ana)
    need(until(lambda: c.admin("fsck").returncode == 0, 30, 1), "no third copy")
    c["gateway1"].stop(), c.start("gateway"), settle(ana)  # Its cache has forgotten the block.
    need(all([rot(s.data, data[1000000:1000024]) for s in c.of("block")]), "the block was not found")
    if not CONTROL:
        say("evict exits", ana.cmd("evict", ana.shared + "/plate.raw").returncode)
        ana.wait(20), time.sleep(3), say(words(ana))
    until(lambda: c.admin("fsck", "--repair").returncode == 0, 15, 2)
    ana.stop(), ana.start().wait(20)  # So that the kernel's cache does not answer.
    kept = read(ana.shared + "/plate.raw") == data
    return kept, "the file is whole" if kept else "the eviction dropped the last good copy: the file cannot be read or repaired"


main(story)
