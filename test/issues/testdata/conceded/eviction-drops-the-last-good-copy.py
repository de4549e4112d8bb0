#!/usr/bin/env python3
"""The servers' three copies of a block rot, unnoticed. Ana evicts the file, whose last good copy she has.
CONTROL=1: she does not, and `fsck --repair` mends the servers from her."""
import os
import time

from harness import CONTROL, eventually, given, play, put, read, rot, say, settle, small, words


def story(w):
    c, data = small(w), os.urandom(3 << 20)
    ana = c.device("ana")
    put(f"{ana.shared}/plate.raw", data)
    settle(ana)
    given(eventually(lambda: c.admin("fsck", check=False).returncode == 0, 30, 1), "no third copy")
    c["gateway1"].stop(), c.start("gateway"), settle(ana)  # Its cache has forgotten the block.
    given(all([rot(s.data, data[1000000:1000024]) for s in c.of("block")]), "the block was not found")
    if not CONTROL:
        say("evict exits", ana.vouch("evict", f"{ana.shared}/plate.raw", check=False).returncode)
        ana.in_sync(20), time.sleep(3), say(words(ana))
    eventually(lambda: c.admin("fsck", "--repair", check=False).returncode == 0, 15, 2)
    ana.stop(), ana.start().in_sync(20)  # So that the kernel's cache does not answer.
    kept = read(f"{ana.shared}/plate.raw") == data
    return kept, "the file is whole" if kept else "the eviction dropped the last good copy: the file cannot be read or repaired"


play(story)
