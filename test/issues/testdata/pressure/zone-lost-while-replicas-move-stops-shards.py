#!/usr/bin/env python3
"""With three zones, saves go on after the loss of any one, and servers join and drain by themselves.

A metadata server of zone a is being replaced by another in that zone. A group promotes the new voter before it removes the old,
so for a while two of its four are in zone a. If that zone is lost then, the group has no majority until the zone returns.

CONTROL=1 loses the zone after the drain has ended.
"""
import json
import os
import signal
import time

from harness import CONTROL, Network, dash, eventually, play, say, seconds_until, spread, text

F = [f"f{i}" for i in range(16)]


def story(world):
    zones = {f"{k}{i + 1}": "abc"[i] for i in range(3) for k in ("meta", "block", "gateway")}
    c = spread(world, 2, zones=zones, blocks=3, gateways=3, shards=16, folders=F)
    a, b = c.devices
    c.add("meta4", "meta", "a").start().ready(30); zones["meta4"] = "a"; time.sleep(3)
    zone = [s for s in c.servers.values() if zones[s.name] == "a"]
    drain = world.start("timeout", "25", *c.argv("server", "drain", "meta1"))
    wide = lambda: [g["group"] for g in json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["groups"] if len(g["voters"] or []) == 4]
    if CONTROL: drain.wait()
    else: assert eventually(wide, 10, 0), "the move was missed"
    [s.send(signal.SIGKILL) for s in zone]; time.sleep(2)
    [dash(f"echo x > {a.mount}/{f}/work") for f in F]
    late = lambda: [f for f in F if not os.path.exists(f"{b.mount}/{f}/work")]
    seconds_until(lambda: not late(), 20); say(text(c.admin("cluster", "status", check=False))[-500:])
    return not late(), f"20 s after the loss of one zone of three, {len(late())} of {len(F)} folders take no saves"


play(story, kind=Network, in_memory=True)
