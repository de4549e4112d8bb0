#!/usr/bin/env python3
"""Only saves that do not fit stay queued.

An empty folder has a quota of 40 MiB. A program writes one file of 24 MiB, and goes over it again before it closes it, as a
progressive render does. The first pass went up ahead of any save, and counts against the save itself for an hour.
CONTROL=1 leaves out the second pass.
"""
import os
import time

from harness import CONTROL, Network, eventually, forked, play, say, spread


def story(world):
    c = spread(world, 1, shards=2, blocks=3, gateways=1)
    a, = c.devices
    c.must("folder", "quota", "shared", "40MiB"); time.sleep(3)

    def render():
        with open(f"{a.shared}/render", "wb", 0) as f:
            f.write(os.urandom(24 << 20)); time.sleep(4)
            if not CONTROL:
                f.seek(0); f.write(os.urandom(24 << 20))
            os.fsync(f.fileno())
        return True
    assert forked(render)
    if not eventually(lambda: a.in_sync(10), 35, 1):
        say(a.vouch("wait", "--timeout", "10s", check=False).stderr + c.must("folder", "usage", "shared"))
        return False, "the only save, of 24 MiB, in an empty folder with a quota of 40 MiB, is refused"
    return True, "the save was committed"


play(story, kind=Network, in_memory=True)
