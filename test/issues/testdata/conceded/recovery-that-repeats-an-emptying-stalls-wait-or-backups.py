#!/usr/bin/env python3
"""A folder is emptied. Two metadata disks and one of four block servers are then lost, and the third metadata disk is behind. `cluster recover` repeats the emptying.
Afterwards the cluster must take a backup. HOW=wait asks instead that `vouch wait` end on a device. CONTROL=1 loses no block server."""
import os
import time

from harness import CONTROL, given, play, put, say, settle, small, words

HOW = os.environ.get("HOW")


def story(w):
    c = small(w, metas=3, blocks=4)
    ana = c.device("ana")
    for i in range(5):
        put(f"{ana.shared}/f{i}", os.urandom(2000))
    settle(ana)
    c.snapshot()
    c.must("folder", "empty", "shared", "--yes"), settle(ana)
    HOW == "wait" and (put(f"{ana.shared}/new", "work"), settle(ana))
    c.stop_all()
    for s in c.of("meta"):
        s.wipe()
    os.rename(f"{c['meta1'].home}.snapshot", c["meta1"].data)
    CONTROL or c.servers.pop("block4")
    c.start(wait=False), time.sleep(6)
    r = c.admin("cluster", "recover", "--accept-loss", check=False)
    given(r.returncode == 0, r.stderr)
    say(r.stderr)
    if HOW == "wait":
        ended = ana.in_sync(35)
        return ended, "wait ends" if ended else f"wait says {ana.said.splitlines()[-1]!r}, and status {words(ana)[:15]!r}"
    ana.in_sync(3)
    r = c.admin("backup", w.backups, check=False)
    return r.returncode == 0, "backup: " + " ".join(r.stderr.split())[-300:]


play(story)
