#!/usr/bin/env python3
"""`missing_copies` counts the copies that repair has yet to make, and unknown is never 0.

One of three block servers has a slow link. 300 files are saved. Most have two copies for minutes, and nothing says so.

CONTROL=1 stops that server during the saves, and it returns with the same slow link. Its missing copies are then counted.
"""
import time

from harness import CONTROL, Network, dash, play, spread


def story(world):
    c = spread(world, 1, shards=2, blocks=3)
    a, s = c.devices[0], c.of("block")[0]
    time.sleep(3); s.link.slow("2mbit")
    if CONTROL: s.kill()
    dash(f"for i in $(seq 300); do head -c 100000 /dev/urandom > {a.shared}/f$i; done"); assert a.in_sync()
    if CONTROL: time.sleep(3); s.start()
    time.sleep(20)
    (code, counts), has = c.health(), s.metric("vouch_blocks_copies")
    assert has < 200
    return code != 0, f"20 s after the saves {300 - has:.0f} of 300 blocks lack their third copy, and `cluster status` exits {code} with the counts {counts}"


play(story, kind=Network, in_memory=True)
