#!/usr/bin/env python3
"""A laptop that is offline moves a file, and an administrator then purges that file. When the laptop connects it must drop the file (SE5).
CASE=over renames it over another file of the folder, and CASE=folder moves it to another folder. CONTROL=1 renames it to a free name."""
import json, os, subprocess, time
from cluster import Cluster
from verdict import CONTROL, run
from vlib import Child, get, put, say

TO = "hr/renamed.csv" if CONTROL else {"over": "hr/staff.csv", "folder": "everyone/payroll.csv"}[os.environ.get("CASE", "over")]


def check():
    secret = b"salary " + os.urandom(3000)
    with Cluster(blocks=3, shards=2, folders=("hr", "everyone")) as c:
        a, b = c.device("dev1"), c.device("dev2")
        Child(put, b.mount + "/hr/payroll.csv", secret, True).result()
        Child(put, b.mount + "/hr/staff.csv", b"names", True).result()
        assert b.wait(30) is not None and a.wait(30) is not None
        a.cmd("pause")
        subprocess.run(["mv", a.mount + "/hr/payroll.csv", f"{a.mount}/{TO}"], check=True)
        time.sleep(1)
        said = json.loads(c.must("purge", "hr/payroll.csv", "--yes", "--json"))
        c.must("gc")
        a.cmd("resume")
        assert a.wait(30) is not None and b.wait(30) is not None
        c.must("gc")
        found = [os.path.relpath(f"{at}/{n}", c.root) for top in (a.mount, b.mount) for at, _, names in os.walk(top) for n in names if get(f"{at}/{n}") == secret]
        say("purge said", said, "\nstatus of dev1:", a.brief())
        return not found, f"the purged bytes are in {found or 'no mount'}"


run(check)
