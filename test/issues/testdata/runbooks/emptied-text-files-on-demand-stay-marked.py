#!/usr/bin/env python3
"""Ana empties some text files that she keeps on demand, on a link of 80 Mbit. None was ever of a checked format, so none should stay marked.

CONTROL=1: the files are on her disk. N, KIB and RATE change their number, their size and the link.
"""
from oplib import *


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        need(d.wait(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana, count, kib = c.device("ana"), int(os.environ.get("N", 40)), os.environ.get("KIB", 3000)
    need(sh(ana, f"for i in $(seq {count}); do head -c {kib}K /dev/urandom | base64 > out$i.txt; done").returncode == 0, "no files")
    settle(ana)
    if not CONTROL:
        need(ana.cmd("evict", ana.shared).returncode == 0, "evict")
    need(ana.cmd("limit", "--download", os.environ.get("RATE", "10MB")).returncode == 0, "limit")
    need(sh(ana, "truncate -s 0 out*.txt").returncode == 0, "truncate")
    settle(ana)
    time.sleep(20)
    status = ana.status()
    return not status["doubted"] and not status["held"], f"20 s later {status['doubted']} of {count} healthy saves are marked {[p['message'] for p in status['problems'][:1]]}"


main(story)
