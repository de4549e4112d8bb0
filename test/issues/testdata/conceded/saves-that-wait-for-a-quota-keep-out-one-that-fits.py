#!/usr/bin/env python3
"""A folder has a quota of 100 MiB. Three laptops come back online, each with a save of 60 MiB. One fits, and the other two wait.
A colleague then saves 30 MiB, which fits beside the 60 that are stored. CONTROL=1: the laptops come back one after another.
"""
import os
import time

from harness import CONTROL, eventually, given, play, put, small, words


def story(w):
    c = small(w)
    c.must("folder", "quota", "shared", "100MiB")
    laptops, dan = [c.device(name) for name in ("ana", "ben", "cho")], c.device("dan")
    for d in laptops:
        d.vouch("pause"), put(f"{d.shared}/{d.name}.bin", os.urandom(60 << 20))
    time.sleep(2)
    for d in laptops:
        d.vouch("resume")
        if CONTROL:
            d.in_sync(20)
    time.sleep(8)
    given(len(stored := os.listdir(dan.shared)) == 1, f"not just one save was taken: {stored}")
    put(f"{dan.shared}/dan.bin", os.urandom(30 << 20))
    arrives = eventually(lambda: os.path.exists(f"{laptops[0].shared}/dan.bin"), 45)
    return arrives, f"30 MiB beside 60, under a quota of 100, {'synced' if arrives else 'is refused: ' + words(dan)[-260:]}"


play(story)
