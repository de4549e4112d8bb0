#!/usr/bin/env python3
"""docs/using.md: "An unsent backup or hard link of it goes too, and any other unsent copy in that folder goes to quarantine."

Offline, Ben cleans a leaked file with `sed -i.bak`. It is purged and erased, and Ben connects.
HOW=earlier (the default): payroll.csv.bak has synced before, from an earlier edit. HOW=removed: Ben deletes the backup again while offline.
HOW=restore: the cluster is restored before he connects. CONTROL=1: none of these.
"""
import os
import time

from harness import CONTROL, Cluster, dash, given, holding, play, put, read, settle, tree

SECRET, HOW = "PAYROLL-7f3a9c", "" if CONTROL else os.environ.get("HOW", "earlier")


def story(world):
    c = Cluster(world, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    if HOW == "earlier":
        put(f"{ana.shared}/payroll.csv.bak", "name,pay\n")
    put(f"{ana.shared}/payroll.csv", f"name,pay\n{SECRET}\n")
    settle(ana, ben)
    given(ben.vouch("pause", check=False).returncode == 0, "pause failed")
    given(dash("sed -i.bak /PAYROLL/d payroll.csv", ben.shared, check=False).returncode == 0, "the edit failed")
    time.sleep(7)
    if HOW == "removed":
        given(dash("rm payroll.csv.bak", ben.shared, check=False).returncode == 0, "rm failed")
    if HOW == "restore":
        c.must("backup", world.backups)
    c.must("purge", "shared/payroll.csv", "--yes")
    if HOW == "restore":
        authority = c.keep_authority()
        c.lose()
        c = Cluster(world, "restored", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    c.must("gc")
    given(not holding(c.dir, SECRET), "gc did not erase it")
    ben.vouch("resume", check=False)
    settle(ben, ana)
    c.must("gc")
    back, packs = [name for name, text in tree(ana.shared).items() if SECRET in text], holding(c.dir, SECRET)
    revived = ana.vouch("restore", f"{ana.shared}/payroll.csv.bak", check=False).returncode == 0 and SECRET.encode() in (read(f"{ana.shared}/payroll.csv.bak") or b"") if HOW == "removed" else False
    return not back and not packs, f"once Ben had connected, the purged bytes were in {back} on Ana's laptop, and in {len(packs)} packs" + ("; Ana's `vouch restore` brings them back" if revived else "")


play(story)
