#!/usr/bin/env python3
"""docs/using.md: earlier backups keep a purged file "until `backups drop` removes them".

A file is purged, and a backup is taken and pruned. Every server is then rolled back, the timer takes a backup, and the purge is repeated.
That backup is dropped too. CONTROL=1: nothing is pruned before the rollback.
"""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, dash, given, play, put, settle

SECRET = "hunter2-is-the-password"


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/notes", SECRET.encode() + os.urandom((1 << 20) - len(SECRET))), settle(ana)
    c.back_up(), c.snapshot()
    c.must("purge", "shared/notes", "--yes"), c.back_up()
    drop = [VOUCH, "admin", "backups", "drop", w.backups, "--keep", "1"]
    given(CONTROL or subprocess.run(drop).returncode == 0, "the drop failed")
    c.roll_back()
    for i in range(20):
        put(f"{ana.shared}/frame{i}", os.urandom(1 << 20))
    settle(ana), c.back_up()
    c.must("decisions", "repeat"), c.back_up()
    given(subprocess.run(drop).returncode == 0, "the drop failed")
    left = dash(f"grep -rlaF {SECRET} .", w.backups, check=False).stdout.split()
    return not left, f"the drop exited 0, and only a backup from after the repeated purge is listed. The purged bytes are in {left}"


play(story)
