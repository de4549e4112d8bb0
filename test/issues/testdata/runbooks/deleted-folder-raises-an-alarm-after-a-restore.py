#!/usr/bin/env python3
"""After a restore, `cluster status` exits 1 over the quota of a deleted folder, which no command on that folder can remove.

A repeated `folder delete` ends the grants but not the quota. CONTROL=1 deletes the folder before the backup."""
import json
import os

from harness import CONTROL, Cluster, eventually, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("folder", "quota", "shared", "1MiB")
    ana = c.device("ana")
    put(f"{ana.shared}/full.bin", os.urandom(1_000_000))
    settle(ana)
    steps = [c.back_up, lambda: c.must("folder", "delete", "shared", "--yes")]
    for step in steps[::-1] if CONTROL else steps:
        step()
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 15, 1), "unhealthy before the restore")
    new = c.successor().load().open()
    if eventually(lambda: new.admin("cluster", "status", check=False).returncode == 0, 15, 1):
        return True, "the cluster is healthy"
    counts = {k: v for k, v in json.loads(new.admin("cluster", "status", "--json", check=False).stdout)["counts"].items() if v}
    given("near_quota_folders" in counts, f"unhealthy for another reason: {counts}")
    return False, f"cluster status exits 1 with {counts}; 'folder quota shared none' says: {new.admin('folder', 'quota', 'shared', 'none', check=False).stderr.strip()}"


play(story)
