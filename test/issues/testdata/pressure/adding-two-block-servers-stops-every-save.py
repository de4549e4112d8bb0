#!/usr/bin/env python3
"""Servers join by themselves, and work moves to a new one "once it runs".

A cluster's four block servers name one zone. The administrator adds two more in other zones, and has yet to copy their directories
to their machines. The map now has three zones, so a save needs two, and every save stops, with no fault and no warning.

CONTROL=1 adds both in the existing zone. ZONES=none gives them no `--zone`, which makes each a zone of its own.
"""
import os
import time

from harness import CONTROL, Network, dash, play, say, spread, text


def story(world):
    c = spread(world, 2, shards=2, zones={f"block{i}": "london" for i in range(1, 5)})
    a, b = c.devices
    dash(f"echo 1 > {a.shared}/before"); assert a.in_sync()
    for name, zone in ("block5", "paris"), ("block6", "berlin"):
        s, zone = c.new(name, "block"), [] if os.environ.get("ZONES") == "none" else ["--zone", "london" if CONTROL else zone]
        say("server add:", text(c.admin("server", "add", name, s.home, "--role", "block", "--address", s.address, *zone, check=False)))
    time.sleep(2); dash(f"echo 2 > {a.shared}/after")
    r = a.vouch("wait", "--timeout", os.environ.get("WAIT", "20") + "s", check=False); say(text(r)[-400:])
    return r.returncode == 0, "saves go on" if r.returncode == 0 else "no save is taken, though all four block servers that ever ran are healthy"


play(story, kind=Network, in_memory=True)
