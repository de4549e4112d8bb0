#!/usr/bin/env python3
"""`missing_copies` counts the copies that repair has yet to make, and unknown is never 0.

One of three block servers has a slow link. 300 files are saved. Most have two copies for minutes, and nothing says so.

CONTROL=1 stops that server during the saves, and it returns with the same slow link. Its missing copies are then counted.
"""
from core import *


def main():
    with Rig(1, shards=2, blocks=3) as c:
        a, s = c.devs[0], c.blocks[0]
        time.sleep(3); s.slow("2mbit")
        if CONTROL: s.kill()
        sh(f"for i in $(seq 300); do head -c 100000 /dev/urandom > {a.shared}/f$i; done"); assert a.wait()
        if CONTROL: time.sleep(3); s.start(0)
        time.sleep(20)
        (code, counts), has = c.health(), metric(s, "vouch_blocks_copies")
        assert has < 200
        return code != 0, f"20 s after the saves {300 - has:.0f} of 300 blocks lack their third copy, and `cluster status` exits {code} with the counts {counts}"


verdict(main)
