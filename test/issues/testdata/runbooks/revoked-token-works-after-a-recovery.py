#!/usr/bin/env python3
"""A device's token that was revoked before use enrols after `cluster recover`.

`device revoke` logs no decision for a device that has yet to enrol, and a recovery, unlike a restore, cancels no token.
CONTROL=1 revokes it before the state to which the metadata goes back."""
import os
import time

from harness import CONTROL, VOUCH, Cluster, Device, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/secret.txt", "the studio's film")
    settle(ana)
    leaked = c.must("device", "add", "leaked", "--write", "shared")
    spent = c.must("device", "add", "stolen", "--write", "shared")

    def revoke():
        Device(w, "stolen", VOUCH).enrol(spent)
        c.must("device", "revoke", "leaked", "stolen")
    for step in (revoke, c.snapshot) if CONTROL else (c.snapshot, revoke):
        step()
    settle(ana)
    time.sleep(3)
    c.stop_all()
    for s in c.of("meta"):
        s.wipe()
    os.rename(f"{c['meta1'].home}.snapshot", c["meta1"].data)
    say("two metadata disks are lost, and the third is behind")
    c.start(wait=False)
    time.sleep(6)
    say(c.admin("cluster", "recover", "--accept-loss", check=False).stderr.strip())
    given(all(s.ready() for s in c.servers.values()), "the cluster did not recover")
    c.must("decisions", "repeat")
    settle(ana)
    reads = []
    for name, token in (("leaked", leaked), ("stolen", spent)):
        d = Device(w, name, VOUCH, home=name + "-again")
        if d.vouch("enrol", token, "--mount", d.mount, check=False).returncode == 0 and d.start().in_sync(20) and "secret.txt" in d.tree():
            reads.append(name)
    return not reads, f"the revoked devices {reads} enrolled with their old tokens, and read the folder" if reads else "both stay revoked"


play(story)
