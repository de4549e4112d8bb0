#!/usr/bin/env python3
"""docs/backup.md: when the backups' disk fills, "it stops with room to spare for `drop`", which frees what the dropped backups used.

A small file was purged once. Later the disk is filled by another program, and the older backups, with 150 MiB that nothing else needs, are dropped.
CONTROL=1: the file is deleted and not purged.
"""
import os
import shutil
import subprocess

from harness import CONTROL, VOUCH, disk, fill, play, put, settle, small


def story(w):
    c = small(w)
    disk(w.backups, 1200)
    ana = c.device("ana")
    for i in range(34):
        put(f"{ana.shared}/plate{i}", os.urandom(1 << 20))
    put(f"{ana.shared}/notes", os.urandom(1 << 20)), settle(ana)
    c.back_up()
    ana.dash("rm shared/notes") if CONTROL else c.must("purge", "shared/notes", "--yes")
    put(f"{ana.shared}/cache", os.urandom(150 << 20)), settle(ana)
    c.back_up()
    ana.dash("rm shared/cache"), settle(ana), c.must("folder", "drop-history", "shared", "--yes")
    c.back_up()
    fill(w.backups, int(os.environ.get("LEAVE", 0)) << 20)
    said = []
    for _ in range(3):
        r = subprocess.run([VOUCH, "admin", "backups", "drop", w.backups, "--keep", "1"], capture_output=True, text=True, timeout=100)
        said.append((r.returncode, " ".join((r.stdout + r.stderr).split())[-60:], shutil.disk_usage(w.backups).free >> 20))
    return said[-1][0] == 0 and said[-1][2] > 100, f"three drops gave (exit, words, MiB free): {said}"


play(story)
