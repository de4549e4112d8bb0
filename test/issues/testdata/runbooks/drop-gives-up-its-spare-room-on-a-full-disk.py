#!/usr/bin/env python3
"""docs/backup.md: "An empty file keeps 16 MiB from other programs" for `drop`.

Another program fills the backups' disk. The timer's `drop --keep 30` has nothing to drop, but deletes that file and does not make it again.
The program takes that room too, and the operator's `drop --keep 1` then fails. CONTROL=1: the timer does not run."""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, dash, given, play, put, settle


def story(w):
    disk = f"{w.root}/disk"
    os.mkdir(disk)
    given(dash(f"truncate -s 300M {disk}.img && mkfs.ext4 -q {disk}.img && mount -o loop {disk}.img {disk}", check=False).returncode == 0, "no disk")
    w.backups = disk + "/backups"
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for _ in range(2):
        put(f"{ana.shared}/film.bin", os.urandom(20 << 20))
        settle(ana)
        c.must("folder", "drop-history", "shared", "--yes")
        c.back_up()

    def drop(keep):
        dash(f"for i in 1 2 3; do dd if=/dev/zero bs=4k >> {disk}/other; sync -f {disk}; done", check=False)
        return subprocess.run([VOUCH, "admin", "backups", "drop", w.backups, "--keep", keep], capture_output=True, text=True, timeout=100)

    if not CONTROL:
        given(drop("30").returncode == 0, "the timer's drop failed")
    r = drop("1")
    return r.returncode == 0, f"drop exits {r.returncode}: {(r.stdout + r.stderr).strip().splitlines()[-1].replace(str(w.root), '')}"


play(story)
