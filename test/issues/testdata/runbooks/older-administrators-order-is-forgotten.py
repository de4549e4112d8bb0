#!/usr/bin/env python3
"""An upgraded cluster obeys `folder empty` from the fifth release's program, and no restore repeats it.

The upgrade's steps name servers and devices, but not administrators' machines or the console. Nothing warns.
CONTROL=1 uses the present program."""
import os
import subprocess
import time

from harness import CONTROL, VOUCH, Cluster, given, play, put, settle

OLD = os.environ.get("VOUCH_V5")


def story(w):
    given(OLD, "set VOUCH_V5")
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/client-data.txt", "to be destroyed")
    settle(ana)
    c.back_up()
    r = subprocess.run([VOUCH if CONTROL else OLD, *c.argv("folder", "empty", "shared", "--yes")[1:]], capture_output=True, text=True)
    if r.returncode != 0:
        return True, "the older program is refused: " + r.stderr.strip()
    settle(ana)
    time.sleep(4)
    if c.admin("cluster", "status", check=False).returncode != 0:
        return True, "cluster status warns"
    new = c.successor().load()
    new.must("decisions", "repeat", c.admin_dir)
    got = new.open().device("cleo").tree()
    return not got, f"the emptied folder has {got} again, and nothing had warned" if got else "the folder stays empty"


play(story)
