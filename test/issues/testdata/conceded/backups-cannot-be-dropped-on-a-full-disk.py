#!/usr/bin/env python3
"""Another program fills the backups' disk. `backups drop`, which would make room, fails. CONTROL=1: 20 MiB are free."""
import os
import subprocess

from harness import CONTROL, VOUCH, disk, fill, play, put, settle, small


def story(w):
    c = small(w)
    disk(w.backups, 200)
    ana = c.device("ana")
    for i in range(2):
        put(f"{ana.shared}/plate.raw", os.urandom(5 << 20)), settle(ana)
        c.must("folder", "drop-history", "shared", "--yes"), c.back_up()
    fill(w.backups, 20 << 20 if CONTROL else 0)
    r = subprocess.run([VOUCH, "admin", "backups", "drop", w.backups, "--keep", "1"], capture_output=True, text=True, timeout=100)
    return r.returncode == 0, f"drop exits {r.returncode}: " + " ".join((r.stdout + r.stderr).split())


play(story)
