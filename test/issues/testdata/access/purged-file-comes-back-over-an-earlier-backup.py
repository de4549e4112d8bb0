#!/usr/bin/env python3
"""docs/secrets.md: "An unsent backup or hard link of it goes too, and any other unsent copy in that folder goes to quarantine."

Offline, Ben cleans a leaked file with `sed -i.bak`. It is purged and erased, and Ben connects.
HOW=earlier (the default): payroll.csv.bak has synced before, from an earlier edit. HOW=removed: Ben deletes the backup again while offline.
HOW=restore: the cluster is restored before he connects. CONTROL=1: none of these.
"""
from people import *

SECRET, HOW = "PAYROLL-7f3a9c", "" if CONTROL else os.environ.get("HOW", "earlier")


def story(world):
    c = small(world).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    if HOW == "earlier":
        put(ana.shared + "/payroll.csv.bak", "name,pay\n")
    put(ana.shared + "/payroll.csv", f"name,pay\n{SECRET}\n")
    settle(ana, ben)
    need(ben.cmd("pause").returncode == 0, "pause failed")
    need(sh("sed -i.bak /PAYROLL/d payroll.csv", ben.shared).returncode == 0, "the edit failed")
    time.sleep(7)
    if HOW == "removed":
        need(sh("rm payroll.csv.bak", ben.shared).returncode == 0, "rm failed")
    if HOW == "restore":
        c.must("backup", world.backups)
    c.must("purge", "shared/payroll.csv", "--yes")
    if HOW == "restore":
        authority = c.keep_authority()
        c.lose()
        c = small(world, "restored", backup=world.backups, authority=authority).load().open()
    c.must("gc")
    need(not holding(c.dir, SECRET), "gc did not erase it")
    ben.cmd("resume")
    settle(ben, ana)
    c.must("gc")
    back, packs = [name for name, text in tree(ana.shared).items() if SECRET in text], holding(c.dir, SECRET)
    revived = ana.cmd("restore", ana.shared + "/payroll.csv.bak").returncode == 0 and SECRET.encode() in (read(ana.shared + "/payroll.csv.bak") or b"") if HOW == "removed" else False
    return not back and not packs, f"once Ben had connected, the purged bytes were in {back} on Ana's laptop, and in {len(packs)} packs" + ("; Ana's `vouch restore` brings them back" if revived else "")


main(story)
