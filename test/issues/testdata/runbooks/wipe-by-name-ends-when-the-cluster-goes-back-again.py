#!/usr/bin/env python3
"""docs/access.md: an order to wipe outlasts a restore.

A laptop is enrolled anew after the backup, so the restored cluster does not know its key. It is stolen, and `revoke --wipe` is given and backed up.
Before the thief connects, the cluster goes back once more. HOW=restore (default): from a backup that has the order. HOW=rollback: all disks.
CONTROL=1: it does not.
"""
import os

from harness import CONTROL, Cluster, eventually, play, put, settle

HOW = os.environ.get("HOW", "restore")


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/script", "the ending"), settle(ana), ana.stop()
    c.back_up()
    ana.enrol(c.must("device", "add", "ana", "--keep"))
    settle(ana.start()), ana.stop()
    c = c.successor().load().open()
    c.must("device", "revoke", "ana", "--wipe")
    c.back_up()
    if CONTROL:
        pass
    elif HOW == "restore":
        c = c.successor("again").load().open()
    else:
        c.must("folder", "create", "other"), c.must("device", "add", "ben", "--write", "other")
        c.snapshot(), c.must("folder", "drop-history", "other", "--yes"), c.must("device", "revoke", "ben"), c.roll_back(), c.admin("cluster", "status", check=False)
    ana.start()
    wiped = eventually(lambda: not ana.tree(), 25, 1)
    return wiped, f"25 s after it connected, the stolen laptop has {ana.tree()}. `device wipes`: {' '.join(c.must('device', 'wipes', 'ana').split())}"


play(story)
