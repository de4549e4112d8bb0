#!/usr/bin/env python3
"""docs/using.md: a purge takes "An unsent backup or hard link", "and any other unsent copy in that folder goes to quarantine". It also says "copy it out first".

Offline, Ben takes the secret out of a leaked file, adds an afternoon's work, and copies the result to new files, with fsync. None has ever had the secret
or any byte that the servers had. The leaked file is purged, and Ben connects. CONTROL=1: he writes the copies without editing the leaked file.
"""
import time

from harness import CONTROL, Cluster, given, play, put, settle, tree

WORK = "name,pay\nan afternoon's work\n"
NAMES = ["payroll.csv.new", "payroll-new.csv", "payroll_save.csv", "payroll (copy).csv", "tmp-payroll.csv", "safe/payroll-backup.csv", "payroll.csv2"]


def story(world):
    c = Cluster(world, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/payroll.csv", "name,pay\nPAYROLL-7f3a9c\n")
    settle(ana, ben)
    given(ben.vouch("pause", check=False).returncode == 0, "pause failed")
    if not CONTROL:
        put(f"{ben.shared}/payroll.csv", WORK)
    for name in NAMES:
        put(f"{ben.shared}/{name}", WORK)
    time.sleep(7)
    c.must("purge", "shared/payroll.csv", "--yes")
    ben.vouch("resume", check=False)
    settle(ben, ana)
    kept = set(tree(ben.shared)) | {q["path"].removeprefix("shared/") for q in ben.quarantine()}
    gone = [name for name in NAMES if name not in kept]
    return not gone, f"in neither the folder nor quarantine: {gone}; in quarantine: {len(ben.quarantine())}; status says: {' '.join(ben.vouch('status', check=False).stdout.split())[-150:]}"


play(story)
