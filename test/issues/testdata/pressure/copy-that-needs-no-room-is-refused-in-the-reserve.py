#!/usr/bin/env python3
"""What needs no new block always fits, and only saves that do not fit stay queued.

One device fills the disks until the reserve stops its folder. On another, a colleague copies a file that the servers
already have, within that folder, and then deletes an old one to make room. Neither leaves.
CONTROL=1 renames the file instead of copying it.
"""
from rig import *


def main():
    with Rig(2, shards=2, blocks=3, gateways=1, disks={"block": "256m"}) as c:
        a, b = c.devs
        sh(f"head -c 9000000 /dev/urandom > {a.shared}/keep; head -c 9000000 /dev/urandom > {a.shared}/old")
        assert a.wait() and b.wait()
        sh(f"head -c 230000000 /dev/urandom > {a.shared}/fill")
        assert until(lambda: c.health()[1].get("stopped_folders"), 60, 0.5) is not None and not a.wait(10), "the folder was not stopped"
        sh(f"{'mv' if CONTROL else 'cp'} {b.shared}/keep {b.shared}/keep2; rm {b.shared}/old")
        if until(lambda: b.wait(10), 35, 1) is None:
            say(b.cmd("wait", "--timeout", "10s").stderr.decode())
            return False, "a copy that needs no new block is refused for lack of room, and the deletion behind it waits too"
        return True, "what needs no new block was committed"


verdict(main)
