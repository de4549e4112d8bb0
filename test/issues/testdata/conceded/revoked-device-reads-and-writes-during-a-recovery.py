#!/usr/bin/env python3
"""A laptop is revoked while one metadata server is down, and the other two then lose their disks. `cluster recover` has the revocation, in its own
directory and beside the backups, but starts the shards before it repeats it. The laptop downloads a file and commits another.
CONTROL=1: the third server goes down after the revocation."""
import os
import time

from harness import CONTROL, Other, given, play, put, read, settle, small


def story(w):
    c = small(w, metas=3)
    ana, stolen = c.device("ana"), c.device("stolen")
    put(f"{ana.shared}/on-demand", data := os.urandom(1 << 20)), settle(ana, stolen), stolen.vouch("evict", f"{stolen.shared}/on-demand")
    c.back_up(), stolen.stop()
    put(f"{ana.shared}/secret", "secret"), settle(ana), ana.stop()
    if not CONTROL:
        c["meta3"].stop()
    c.must("device", "revoke", "stolen")
    time.sleep(1), c["meta3"].stop()
    for name in "meta1", "meta2":
        c[name].kill(), c[name].wipe()
    put(f"{stolen.start().shared}/harm", "harm")
    c.start("meta", wait=False), time.sleep(3)
    given(not os.path.exists(f"{stolen.shared}/secret") and read(f"{stolen.shared}/on-demand") is None, "it got in before the recovery")
    recovery, fetches = Other(w, *c.argv("cluster", "recover", "--accept-loss")), False
    while recovery.alive():
        fetches = time.sleep(0.2) or fetches or read(f"{stolen.shared}/on-demand") == data
    given(recovery.proc.returncode == 0, "recover: " + recovery.proc.stdout.read())
    time.sleep(5)
    reads, writes = read(f"{stolen.shared}/secret") == b"secret", "harm" in c.device("ben").tree()
    return not (fetches or reads or writes), f"the revoked device has fetched a file on demand: {fetches}; received a new one: {reads}; and published one: {writes}"


play(story)
