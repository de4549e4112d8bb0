#!/usr/bin/env python3
"""What needs no new block always fits, and only saves that do not fit stay queued.

One device fills the disks until the reserve stops its folder. On another, a colleague copies a file that the servers
already have, within that folder, and then deletes an old one to make room. Neither leaves.
CONTROL=1 renames the file instead of copying it.
"""
from harness import CONTROL, Network, dash, disk, eventually, play, say, spread


def story(world):
    c = spread(world, 2, shards=2, blocks=3, gateways=1, prepare=lambda s: s.role == "block" and disk(s.data, 256))
    a, b = c.devices
    dash(f"head -c 9000000 /dev/urandom > {a.shared}/keep; head -c 9000000 /dev/urandom > {a.shared}/old")
    assert a.in_sync() and b.in_sync()
    dash(f"head -c 230000000 /dev/urandom > {a.shared}/fill")
    assert eventually(lambda: c.health()[1].get("stopped_folders"), 60, 0.5) and not a.in_sync(10), "the folder was not stopped"
    dash(f"{'mv' if CONTROL else 'cp'} {b.shared}/keep {b.shared}/keep2; rm {b.shared}/old")
    if not eventually(lambda: b.in_sync(10), 35, 1):
        say(b.vouch("wait", "--timeout", "10s", check=False).stderr)
        return False, "a copy that needs no new block is refused for lack of room, and the deletion behind it waits too"
    return True, "what needs no new block was committed"


play(story, kind=Network, in_memory=True)
