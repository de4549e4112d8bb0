#!/usr/bin/env python3
"""An upgraded cluster obeys `folder drop-history` from the fifth release's program, and no restore repeats it.
CONTROL=1 uses the present program."""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, given, play, put, settle

OLD = os.environ.get("VOUCH_V5")


def story(w):
    given(OLD, "set VOUCH_V5")
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for text in "to be dropped", "current":
        put(f"{ana.shared}/doc", text), settle(ana)
    c.back_up()
    r = subprocess.run([VOUCH if CONTROL else OLD, *c.argv("folder", "drop-history", "shared", "--yes")[1:]], capture_output=True, text=True)
    if r.returncode != 0:
        given("too old" in r.stderr, r.stderr)
        return True, "the older program is refused"
    orders = c.must("decisions", "list", w.backups)
    return "drop" in orders, "the drop is kept" if "drop" in orders else "no restore would repeat the drop, and nothing had warned"


play(story)
