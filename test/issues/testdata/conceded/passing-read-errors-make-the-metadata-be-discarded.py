#!/usr/bin/env python3
"""Storage that the metadata servers share fails reads of their tables for 50 s, and takes writes. Then it is well, with every
byte as it was, and the servers are restarted. That may cost time only. CONTROL=1: it fails for 8 s."""
import glob
import os
import time

from harness import CONTROL, given, play, put, say, settle, small, start_unreadable


def story(w):
    c = small(w, metas=3)
    ana = c.device("ana")
    put(f"{ana.shared}/work.txt", "acknowledged")
    settle(ana)
    ana.stop(), c.stop_all(), c.start(), c.stop_all()
    faults = [start_unreadable(w, s, glob.glob(f"{s.data}/**/*.sst", recursive=True)) for s in c.of("meta")]
    c.start("block", "gateway", wait=False)
    time.sleep(8 if CONTROL else 50)
    [t.stop() for t in faults]
    given(all("INJECTED" in open(f"{s.log}.strace").read() for s in c.of("meta")), "no read failed")
    time.sleep(3)
    c.stop_all(), c.start(wait=False)
    if not all(s.ready(40) for s in c.servers.values()):
        say([os.listdir(s.data) for s in c.of("meta")])
        return False, f"40 s after a restart on sound disks the cluster is stopped: {c['meta1'].why()}"
    kept = "work.txt" in c.device("ben").tree()
    return kept, "the cluster went on" if kept else "the save is gone"


play(story)
