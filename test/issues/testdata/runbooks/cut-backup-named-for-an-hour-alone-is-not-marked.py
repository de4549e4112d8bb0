#!/usr/bin/env python3
"""New cut backups are named for a full hour. Each must be marked, and not be taken for the first piece of a split.

CONTROL=1: the job runs at a quarter past.
"""
import gzip
import os
import subprocess
import time

from harness import CONTROL, Cluster, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    open(f"{world.root}/cut", "wb").write(gzip.compress(os.urandom(1 << 20))[:256 << 10])
    names = [stem + ("15" if CONTROL else "00") for stem in ("site.tgz-03-", "db.sql.gz.Mon-03h", "db.sql.gz.9Jan-03.")]
    sh(ana, "; ".join(f"cp {world.root}/cut {name}" for name in names))
    time.sleep(2.5)
    settle(ana)
    bare = [n for n in names if os.getxattr(f"{ana.shared}/{n}", "user.vouch.state") == b"synced"]
    return not bare, f"cut archives that synced with no mark: {bare}"


play(story)
