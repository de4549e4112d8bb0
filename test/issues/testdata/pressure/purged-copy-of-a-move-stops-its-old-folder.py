#!/usr/bin/env python3
"""A device that is offline moves a file over one in another folder, and goes on working in the first folder. An administrator purges the file that it
replaced. When the device connects, the original must come back (MV4), and its later saves must leave (O5, M1).
CONTROL=1 leaves out the purge. CASE=refill saves a new file under the moved one's name, CASE=rmdir removes its directory,
and CASE=edit has a colleague edit the other file first. With IDLE=1 nothing is saved later, and with the last two `wait` then exits 0 while the devices differ."""
import os, shutil, subprocess, time
from cluster import Cluster
from verdict import CONTROL, run
from vlib import Child, get, put, say

CASE = os.environ.get("CASE", "refill")


def files(top):
    return {os.path.relpath(f"{at}/{n}", top): get(f"{at}/{n}").decode() for at, _, names in os.walk(top) for n in names}


def check():
    with Cluster(blocks=3, shards=2, folders=("work", "done")) as c:
        a, b = c.device("dev1"), c.device("dev2")
        os.mkdir(a.mount + "/work/job")
        Child(put, a.mount + "/work/job/report", b"the new report", True).result()
        Child(put, a.mount + "/done/report", b"an old report with a password", True).result()
        assert a.wait(30) is not None and b.wait(30) is not None
        a.cmd("pause")
        subprocess.run(["mv", a.mount + "/work/job/report", a.mount + "/done/report"], check=True)
        time.sleep(1)
        if CASE == "refill":
            Child(put, a.mount + "/work/job/report", b"the next report", True).result()
        elif CASE == "rmdir":
            shutil.rmtree(a.mount + "/work/job")
        elif CASE == "edit":
            Child(lambda: put(b.mount + "/done/report", get(b.mount + "/done/report") + b", edited", True)).result(); b.wait(30)
        time.sleep(1)
        CONTROL or c.must("purge", "done/report", "--yes")
        a.cmd("resume")
        time.sleep(3)
        os.environ.get("IDLE") or Child(put, a.mount + "/work/later", b"saved afterwards", True).result()
        waited = a.cmd("wait", "--timeout", "25s")
        b.wait(30)
        here, there = files(a.mount), files(b.mount)
        say("wait:", waited.returncode, waited.stderr.decode(), "\ndev1:", here, "\ndev2:", there, "\nholdups:", a.status().get("holdups"))
        if here != there:
            a.kill(); a.start(); say("after a restart, wait:", a.wait(10), b.wait(10), files(a.mount), files(b.mount))
        return here == there and not waited.returncode, f"wait exits {waited.returncode}, and the devices {'agree' if here == there else 'differ'}"


run(check)
