#!/usr/bin/env python3
"""A save is acknowledged while one metadata server is down. The other two are started on older disks by mistake, and the shard
rightly stops. The operator puts their newer disks back. CONTROL=1: the mistake is seen before anything starts."""
import os
import time

from harness import CONTROL, given, play, put, say, settle, small


def story(w):
    c = small(w, metas=3)
    ana, two = c.device("ana"), c.of("meta")[:2]
    c.snapshot(), c["meta3"].stop()
    put(f"{ana.shared}/work.txt", "acknowledged"), settle(ana), time.sleep(4), ana.stop(), c.stop_all()
    for s in two:
        os.rename(s.data, f"{s.home}.newer"), os.rename(f"{s.home}.snapshot", s.data)
    if not CONTROL:
        c.start(wait=False), time.sleep(20), say("on the older disks:", c["meta1"].why()), c.stop_all()
    for s in two:
        s.wipe(), os.rename(f"{s.home}.newer", s.data)
    c.start(wait=False)
    if not all(s.ready(25) for s in c.servers.values()):
        say("on the newer disks:", c["meta1"].why())
        say("recover:", c.must("cluster", "recover", "--accept-loss"))
        given(all(s.ready(30) for s in c.servers.values()), "the cluster stays stopped")
    kept = "work.txt" in c.device("ben").tree()
    return kept, "the save is back" if kept else "the acknowledged save is gone, though two of the three disks had it when they were started"


play(story)
