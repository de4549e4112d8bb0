#!/usr/bin/env python3
"""`quarantine restore` publishes an item in whichever folder now has its folder's former name.

A restore leaves an absent colleague's file in Ana's quarantine. The folder is renamed, and a new one with other members takes its name.
The command that `vouch status` gives her then sends the file to those members. CONTROL=1 leaves out the rename."""
from harness import CONTROL, Cluster, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "film")
    ana, ben = c.device("ana", "film"), c.device("ben", "film")
    c.back_up()
    put(f"{ben.mount}/film/fees.csv", "what the cast is paid")
    settle(ben, ana)
    ben.stop()
    c = c.successor().load().open()
    settle(ana)
    given(len(ana.quarantine()) == 1, "nothing was quarantined")
    other = "film-for-vendors" if CONTROL else "film"
    if not CONTROL:
        c.must("folder", "rename", "film", "film-internal")
    c.must("folder", "create", other)
    c.must("member", "add", other, "ana")
    vendor = c.device("vendor", other)
    settle(ana)
    say(ana.vouch("status", check=False).stdout)
    r = ana.vouch("quarantine", "restore", ana.quarantine()[0]["id"], check=False)
    say("quarantine restore:", r.returncode, r.stderr.strip())
    settle(ana, vendor)
    got = vendor.tree(other)
    return not got, f"a device that was never a member of the item's folder has {got}" if got else "nothing reached the other folder"


play(story)
