#!/usr/bin/env python3
"""An acknowledged block is on two servers' disks, and a server with an empty disk is not `/ready` until it has caught up.

Three block servers. block1's data directory is emptied while it runs. It goes on appending to its open, deleted pack, and says that
each block is fsynced. `/ready` and `cluster status` are green, so block3 is stopped for maintenance. Saves are then acknowledged
with their bytes on one disk. A metadata server notices the same within a second.

CONTROL=1 restarts block1 after the emptying.
"""
import os
import subprocess
import time

from harness import CONTROL, Network, dash, play, say, spread


def story(world):
    c = spread(world, 1, shards=2, blocks=3)
    a, (one, _, three) = c.devices[0], c.of("block")
    dash(f"echo first > {a.shared}/old"); assert a.in_sync(); time.sleep(3)
    dash(f"rm -rf {one.data}/*")
    if CONTROL: one.kill(); one.start().ready()
    time.sleep(int(os.environ.get("WAIT", 10)))
    say("block1 /ready:", one.why(), "cluster status:", c.health())
    three.stop()
    dash(f"echo ACKNOWLEDGED > {a.shared}/work")
    if not a.in_sync(10): return True, "the save queued"
    has = [s.name for s in c.of("block") if subprocess.run(["grep", "-rqF", "ACKNOWLEDGED", s.data]).returncode == 0]
    return len(has) >= 2, f"the acknowledged save is on the disks of {has}"


play(story, kind=Network, in_memory=True)
