#!/usr/bin/env python3
"""Nine unsent saves rot on Ana's disk. The last has the bytes of a file that the servers have lost and that Ben's device has.
One fruitless search stands for the next ones. CONTROL=1: only that save rots."""
import os
import time

from harness import CONTROL, given, play, put, read, rot, say, settle, small, words


def story(w):
    c, data = small(w), [os.urandom(300_000) for _ in range(9)]
    ana, ben = c.device("ana"), c.device("ben")
    ana.vouch("pause")
    put(f"{ben.shared}/bens.raw", data[8])
    settle(ben)
    for i, b in enumerate(data):
        put(f"{ana.shared}/{i}.raw", b)
    time.sleep(2)
    ana.stop()
    given(all([rot(ana.state, b[100000:100024]) for b in data[8 if CONTROL else 0:]]), "the saves were not found")
    c.stop_all(), [s.wipe() for s in c.of("block")], c.start(), settle(ben)
    ana.start().vouch("resume")
    ana.in_sync(40), ben.in_sync(20)
    say(words(ana)[-600:])
    kept = read(f"{ben.shared}/8.raw") == data[8]
    return kept, "the save was mended from Ben's device" if kept else "8.raw was given up as lost, though a connected member had its block"


play(story)
