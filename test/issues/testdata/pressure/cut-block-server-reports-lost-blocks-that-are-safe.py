#!/usr/bin/env python3
"""`lost_blocks` counts blocks with no good copy, and a cut never costs a right answer.

One of four block servers is cut off from the other three for longer than `replace_after`. Gateways and metadata servers reach all.
Its census leaves out the servers that it has given up, and calls lost each block that it does not hold itself.

CONTROL=1 leaves out the cut. REPLACE=60 uses the default of `replace_after`.
"""
import os
import time

from harness import CONTROL, Network, dash, eventually, play, say, spread, text

REPLACE = int(os.environ.get("REPLACE", 5))


def hasten(server):
    if server.role == "block":
        with open(server.home / "server.toml", "a") as settings:
            settings.write(f'\n[block]\nreplace_after="{REPLACE}s"\n')


def story(world):
    c = spread(world, 1, shards=2, prepare=hasten)
    a = c.devices[0]
    dash(f"for i in $(seq 200); do head -c 3000 /dev/urandom > {a.shared}/f$i; done"); assert a.in_sync()
    time.sleep(3)
    if not CONTROL:
        c.of("block")[0].link.cut(c.of("block")[1:])
    eventually(lambda: c.health()[1].get("lost_blocks"), REPLACE + 40, 1)
    lost, fsck = c.health()[1].get("lost_blocks"), c.admin("fsck", check=False)
    say(text(c.admin("cluster", "status", check=False))); say("fsck", text(fsck))
    assert fsck.returncode == 0
    return not lost, f"`cluster status` counts {lost or 0} lost blocks, and `fsck` finds three good copies of every one"


play(story, kind=Network, in_memory=True)
