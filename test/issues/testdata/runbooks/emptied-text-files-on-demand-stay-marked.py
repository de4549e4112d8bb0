#!/usr/bin/env python3
"""Ana empties some text files that she keeps on demand, on a link of 80 Mbit. None was ever of a checked format, so none should stay marked.

CONTROL=1: the files are on her disk. N, KIB and RATE change their number, their size and the link.
"""
import os
import subprocess
import time

from harness import CONTROL, Cluster, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana, count, kib = c.device("ana"), int(os.environ.get("N", 40)), os.environ.get("KIB", 3000)
    given(sh(ana, f"for i in $(seq {count}); do head -c {kib}K /dev/urandom | base64 > out$i.txt; done").returncode == 0, "no files")
    settle(ana)
    if not CONTROL:
        given(ana.vouch("evict", ana.shared, check=False).returncode == 0, "evict")
    given(ana.vouch("limit", "--download", os.environ.get("RATE", "10MB"), check=False).returncode == 0, "limit")
    given(sh(ana, "truncate -s 0 out*.txt").returncode == 0, "truncate")
    settle(ana)
    time.sleep(20)
    status = ana.status()
    return not status["doubted"] and not status["held"], f"20 s later {status['doubted']} of {count} healthy saves are marked {[p['message'] for p in status['problems'][:1]]}"


play(story)
