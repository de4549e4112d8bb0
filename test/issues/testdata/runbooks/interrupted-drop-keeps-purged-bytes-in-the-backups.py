#!/usr/bin/env python3
"""docs/using.md: earlier backups keep a purged file "until `backups drop` removes them".

An interrupted drop has removed the old backup's manifest and nothing else, and is run again. CONTROL=1: there was none.
"""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, dash, given, play, put, settle

SECRET = "hunter2-is-the-password"


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for i in range(31):
        put(f"{ana.shared}/frame{i}", os.urandom(1 << 20))
    put(f"{ana.shared}/notes", SECRET.encode() + os.urandom((1 << 20) - len(SECRET))), settle(ana)
    c.back_up()
    c.must("purge", "shared/notes", "--yes")
    c.back_up()
    drop = [VOUCH, "admin", "backups", "drop", w.backups, "--keep", "1"]
    manifest = next(os.path.join(w.backups, d, "1") for d in os.listdir(w.backups) if os.path.isfile(os.path.join(w.backups, d, "1")))
    if not CONTROL:
        os.remove(manifest)
    given(subprocess.run(drop).returncode == 0, "the drop failed")
    left = dash(f"grep -rlaF {SECRET} .", w.backups, check=False).stdout.split()
    return not left, f"the drop exited 0, and only a backup from after the purge is listed. The purged bytes are in {left}"


play(story)
