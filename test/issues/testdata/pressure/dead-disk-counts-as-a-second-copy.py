#!/usr/bin/env python3
"""A commit is acknowledged only once each of its blocks is on two block servers.

Three block servers. While block3 is stopped, a file of 12 MiB is saved to block1 and block2. Then block1's disk dies (every read
and write gives EIO), and its process goes on. It still answers from its index, so a save that keeps blocks of the file is
acknowledged with one disk left in the cluster.

CONTROL=1 kills block1 instead, and the save then queues.
"""
from core import *


def main():
    with Rig(1, shards=2, blocks=3, folders=["shared", "other"], own_disks=["block1"]) as c:
        a, (one, _, three) = c.devs[0], c.blocks
        three.kill()
        sh(f"head -c {12 << 20} /dev/urandom > {a.shared}/film"); assert a.wait()
        time.sleep(2)
        one.kill() if CONTROL else kill_disk(one)
        if not CONTROL:  # So that it knows.
            b = c.device("dev2", ["other"]); sh(f"echo x > {b.mount}/other/note")
            assert not b.wait(3), "new content was acknowledged"
        say("block1 /ready:", ready(one)); say("gateway1 /ready:", ready(c.gateways[0]))
        sh(f"truncate -s {8 << 20} {a.shared}/film")
        acked = a.wait(10)
        say(text(a.cmd("log", a.shared + "/film"))); say("fsck", text(c.admin("fsck", "--json")))
        return not acked, "the save was acknowledged, though one block server alone has a disk" if acked else "the save queued"


verdict(main)
