#!/usr/bin/env python3
"""Servers join by themselves, and work moves to a new one "once it runs".

A cluster's four block servers name one zone. The administrator adds two more in other zones, and has yet to copy their directories
to their machines. The map now has three zones, so a save needs two, and every save stops, with no fault and no warning.

CONTROL=1 adds both in the existing zone. ZONES=none gives them no `--zone`, which makes each a zone of its own.
"""
from core import *


def main():
    with Rig(2, shards=2, zones={f"block{i}": "london" for i in range(1, 5)}) as c:
        a, b = c.devs
        sh(f"echo 1 > {a.shared}/before"); assert a.wait()
        for name, zone in ("block5", "paris"), ("block6", "berlin"):
            s, zone = Node(c, name, "block"), [] if os.environ.get("ZONES") == "none" else ["--zone", "london" if CONTROL else zone]
            say("server add:", text(c.admin("server", "add", name, s.home, "--role", "block", "--address", f"{s.ip}:7400", *zone)))
        time.sleep(2); sh(f"echo 2 > {a.shared}/after")
        r = a.cmd("wait", "--timeout", os.environ.get("WAIT", "20") + "s"); say(text(r)[-400:])
        return r.returncode == 0, "saves go on" if r.returncode == 0 else "no save is taken, though all four block servers that ever ran are healthy"


verdict(main)
