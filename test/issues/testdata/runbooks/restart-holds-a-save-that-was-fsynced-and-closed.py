#!/usr/bin/env python3
"""docs/guarantees.md, 6: a save that was fsynced and closed is uploaded. docs/farm.md holds only what was open during a restart.

`dd conv=fsync` exits 0, and a tenth of a second later the client is restarted as systemd does it, by SIGHUP.
CONTROL=1: it is killed instead.
"""
import signal
import time

from harness import CONTROL, Cluster, play, put, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    for i in range(3):
        put(f"{ana.shared}/frame{i}", "whole"), time.sleep(0.1)
        ana.stop(signal.SIGKILL if CONTROL else signal.SIGHUP), ana.start()
    settle(ana, ben)
    return len(ben.tree()) == 3, f"of 3 saves ben has {sorted(ben.tree())}, and ana holds {ana.status()['held']}"


play(story)
