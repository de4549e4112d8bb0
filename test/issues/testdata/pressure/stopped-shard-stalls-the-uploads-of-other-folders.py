#!/usr/bin/env python3
"""One folder does not hold up another, and only the saves of a shard that has no majority queue.

Two of five metadata servers are down, which stops some shards. The control group and the other shards go on. A device saves
ten files of 1.1 MB in each of three stopped folders. Their uploads keep all of the device's 24 slots while they retry, so a
file that it saves in a healthy folder never leaves, nor anything behind it there.

CONTROL=1 keeps the outage, and saves nothing in the stopped folders.
"""
import itertools
import json
import os
import time

from harness import CONTROL, Network, dash, get, play, say, seconds_until, spread, text

F = [f"f{i}" for i in range(16)]


def story(world):
    c = spread(world, 2, metas=5, shards=8, folders=F)
    a, b = c.devices
    [dash(f"echo x > {a.mount}/{f}/first") for f in F]; assert a.in_sync()
    groups = [set(g["voters"]) for g in json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["groups"]]
    pairs = [set(p) for p in itertools.combinations([m.name for m in c.of("meta")], 2) if not set(p) <= groups[0]]
    down = max(pairs, key=lambda p: sum(p <= g for g in groups))
    [m.kill() for m in c.of("meta") if m.name in down]; time.sleep(7)
    [dash(f"echo x > {b.mount}/{f}/probe") for f in F]; time.sleep(4)
    live = [f for f in F if os.path.exists(f"{a.mount}/{f}/probe")]; stopped = [f for f in F if f not in live]
    say("down:", down, "stopped:", stopped)
    assert live and len(stopped) >= 3
    for f in [] if CONTROL else stopped[:3]:
        dash(f"for i in $(seq 10); do head -c 1100000 /dev/urandom > {a.mount}/{f}/p$i; done")
    time.sleep(2)
    dash(f"head -c 1100000 /dev/urandom > {a.mount}/{live[0]}/work")
    took = seconds_until(lambda: len(get(f"{b.mount}/{live[0]}/work")) == 1100000, int(os.environ.get("LIMIT", 30)))
    if took is None:
        say(text(a.vouch("status", check=False))[:700])
        return False, "a save in a folder whose shard is healthy never left, because the device has saves waiting in three stopped folders"
    return True, f"the save in the healthy folder arrived in {took:.1f} s"


play(story, kind=Network, in_memory=True)
