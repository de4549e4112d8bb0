#!/usr/bin/env python3
"""A laptop that is offline moves a file, and an administrator then purges that file. When the laptop connects it must drop the file (SE5).
CASE=over renames it over another file of the folder, and CASE=folder moves it to another folder. CONTROL=1 renames it to a free name."""
import json
import os
import subprocess
import time

from harness import CONTROL, Cluster, forked, get, play, save, say

TO = "hr/renamed.csv" if CONTROL else {"over": "hr/staff.csv", "folder": "everyone/payroll.csv"}[os.environ.get("CASE", "over")]


def story(world):
    secret = b"salary " + os.urandom(3000)
    c = Cluster(world, "c").start()
    c.must("folder", "create", "hr", "everyone")
    a, b = c.device("dev1", "hr", "everyone"), c.device("dev2", "hr", "everyone")
    forked(save, f"{b.mount}/hr/payroll.csv", secret)
    forked(save, f"{b.mount}/hr/staff.csv", b"names")
    assert b.in_sync(30) and a.in_sync(30)
    a.vouch("pause")
    subprocess.run(["mv", f"{a.mount}/hr/payroll.csv", f"{a.mount}/{TO}"], check=True)
    time.sleep(1)
    said = json.loads(c.must("purge", "hr/payroll.csv", "--yes", "--json"))
    c.must("gc")
    a.vouch("resume")
    assert a.in_sync(30) and b.in_sync(30)
    c.must("gc")
    found = [os.path.relpath(f"{at}/{n}", world.root) for top in (a.mount, b.mount) for at, _, names in os.walk(top) for n in names if get(f"{at}/{n}") == secret]
    say("purge said", said, "\nstatus of dev1:", a.status())
    return not found, f"the purged bytes are in {found or 'no mount'}"


play(story, limit=170)
