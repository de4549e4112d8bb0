#!/usr/bin/env python3
"""A device that is offline moves a file over one in another folder, and goes on working in the first folder. An administrator purges the file that it
replaced. When the device connects, the original must come back (MV4), and its later saves must leave (O5, M1).
CONTROL=1 leaves out the purge. CASE=refill saves a new file under the moved one's name, CASE=rmdir removes its directory,
and CASE=edit has a colleague edit the other file first. With IDLE=1 nothing is saved later, and with the last two `wait` then exits 0 while the devices differ."""
import os
import shutil
import subprocess
import time

from harness import CONTROL, Cluster, forked, get, play, save, say

CASE = os.environ.get("CASE", "refill")


def files(top):
    return {os.path.relpath(f"{at}/{n}", top): get(f"{at}/{n}").decode() for at, _, names in os.walk(top) for n in names}


def story(world):
    c = Cluster(world, "c").start()
    c.must("folder", "create", "work", "done")
    a, b = c.device("dev1", "work", "done"), c.device("dev2", "work", "done")
    os.mkdir(f"{a.mount}/work/job")
    forked(save, f"{a.mount}/work/job/report", b"the new report")
    forked(save, f"{a.mount}/done/report", b"an old report with a password")
    assert a.in_sync(30) and b.in_sync(30)
    a.vouch("pause")
    subprocess.run(["mv", f"{a.mount}/work/job/report", f"{a.mount}/done/report"], check=True)
    time.sleep(1)
    if CASE == "refill":
        forked(save, f"{a.mount}/work/job/report", b"the next report")
    elif CASE == "rmdir":
        shutil.rmtree(f"{a.mount}/work/job")
    elif CASE == "edit":
        forked(lambda: save(f"{b.mount}/done/report", get(f"{b.mount}/done/report") + b", edited")); b.wait(30)
    time.sleep(1)
    CONTROL or c.must("purge", "done/report", "--yes")
    a.vouch("resume")
    time.sleep(3)
    os.environ.get("IDLE") or forked(save, f"{a.mount}/work/later", b"saved afterwards")
    waited = a.vouch("wait", "--timeout", "25s", check=False)
    b.wait(30)
    here, there = files(a.mount), files(b.mount)
    say("wait:", waited.returncode, waited.stderr, "\ndev1:", here, "\ndev2:", there, "\nholdups:", a.status().get("holdups"))
    if here != there:
        a.kill(); a.start(); say("after a restart, wait:", a.in_sync(10), b.in_sync(10), files(a.mount), files(b.mount))
    return here == there and not waited.returncode, f"wait exits {waited.returncode}, and the devices {'agree' if here == there else 'differ'}"


play(story, limit=170)
