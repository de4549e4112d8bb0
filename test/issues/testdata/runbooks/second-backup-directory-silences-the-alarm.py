#!/usr/bin/env python3
"""One old backup on the administrator's own machine ends all warnings that decisions have not reached the real backups.

The real backups, with the newest, are out of this machine's reach. A revocation is copied only to the old directory, and counts as kept:
no warning, and `cluster status` exits 0. A restore from the real ones lets the device back in. CONTROL=1 leaves out the old backup."""
import os
import time

from harness import CONTROL, Cluster, given, play


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    stolen = c.device("stolen")
    stolen.stop()
    if not CONTROL:
        c.must("backup", f"{w.root}/trial")
    c.back_up()
    os.rename(w.backups, f"{w.backups}.elsewhere")
    r = c.admin("device", "revoke", "stolen", check=False)
    given(r.returncode == 0, r.stderr)
    time.sleep(5)
    warned = "backups" in r.stderr or c.admin("cluster", "status", check=False).returncode != 0
    if warned:
        return True, "the administrator is warned"
    os.rename(f"{w.backups}.elsewhere", w.backups)
    c.successor().load().open()
    back = stolen.start().in_sync(10)
    return not back, f"nothing warned, and after the restore the revoked device syncs: {back}"


play(story)
