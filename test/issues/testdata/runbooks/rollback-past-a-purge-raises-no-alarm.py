#!/usr/bin/env python3
"""docs/backup.md: "If a copy shows that every server was rolled back", `cluster status` "raises the alarm `rollbacks`".

The servers go back to before a purge, which the copies beside the backups and in the administrator's directory both have.
No device was on at the time. CONTROL=1: a member was removed too, which does raise the alarm.
"""
import json

from harness import CONTROL, Cluster, eventually, play, put, settle


def story(w):
    c = Cluster(w, "c", shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    c.must("device", "add", "temp", "--write", "shared")
    put(f"{ana.shared}/salaries", "secret"), settle(ana), ana.stop()
    c.back_up(), c.snapshot()
    c.must("purge", "shared/salaries", "--yes")
    if CONTROL:
        c.must("member", "remove", "shared", "temp")
    c.roll_back()
    alarm = eventually(lambda: json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["counts"]["rollbacks"], 12, 1)
    if alarm:
        return True, "the alarm is raised"
    files, r = c.device("new").tree(), c.admin("cluster", "status", check=False)
    return "salaries" not in files, f"`cluster status` exits {r.returncode} and says {r.stderr.strip()!r}, and a new device has {files}"


play(story)
