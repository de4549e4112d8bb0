#!/usr/bin/env python3
"""docs/backup.md: `decisions clear` "Ends that warning and alarm until the backups are next written: for a disk that is unplugged".

After the night's backup, one more is taken to a disk that goes off site. The next decision is copied beside the night's, which undoes
the clearing and does not count as kept. CONTROL=1: the disk that leaves has the older backup.
"""
import json
import os
import time

from harness import CONTROL, Cluster, play


def story(w):
    c, offsite = Cluster(w, "c", shards=1).start(), f"{w.root}/offsite"
    c.must("folder", "create", "shared"), c.must("device", "add", "ana", "--write", "shared")
    for where in (offsite, w.backups) if CONTROL else (w.backups, offsite):
        c.must("backup", where)
    os.rename(offsite, offsite + ".unplugged")
    c.must("decisions", "clear")
    said = c.admin("member", "remove", "shared", "ana", check=False).stderr
    time.sleep(4)
    alarm = json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["counts"]["unkept_decisions"]
    return not alarm, f"unkept_decisions: {alarm}; the removal said {said.strip()[:80]!r}"


play(story)
