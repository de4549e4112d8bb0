#!/usr/bin/env python3
"""A commit is acknowledged only once each of its blocks is on two block servers.

Three block servers. While block3 is stopped, a file of 12 MiB is saved to block1 and block2. Then block1's disk dies (every read
and write gives EIO), and its process goes on. It still answers from its index, so a save that keeps blocks of the file is
acknowledged with one disk left in the cluster.

CONTROL=1 kills block1 instead, and the save then queues.
"""
import time

from harness import CONTROL, Network, dash, disk, kill_disk, play, say, spread, text


def story(world):
    c = spread(world, 1, shards=2, blocks=3, folders=["shared", "other"], prepare=lambda s: s.name == "block1" and disk(s.data, 1500, "ext4"))
    a, (one, _, three) = c.devices[0], c.of("block")
    three.kill()
    dash(f"head -c {12 << 20} /dev/urandom > {a.shared}/film"); assert a.in_sync()
    time.sleep(2)
    one.kill() if CONTROL else kill_disk(one.data)
    if not CONTROL:  # So that it knows.
        b = c.device("dev2", "other"); dash(f"echo x > {b.mount}/other/note")
        assert not b.in_sync(3), "new content was acknowledged"
    say("block1 /ready:", one.why()); say("gateway1 /ready:", c.of("gateway")[0].why())
    dash(f"truncate -s {8 << 20} {a.shared}/film")
    acked = a.in_sync(10)
    say(text(a.vouch("log", f"{a.shared}/film", check=False))); say("fsck", text(c.admin("fsck", "--json", check=False)))
    return not acked, "the save was acknowledged, though one block server alone has a disk" if acked else "the save queued"


play(story, kind=Network, in_memory=True)
