#!/usr/bin/env python3
"""No server loses anything, so a returning laptop must change nothing and raise no alarm.

A purge is the last that Ana's laptop hears of a folder. While it is off Ben works on, and the history is dropped.
CONTROL=1: the file is deleted, and not purged.
"""
import json
import time

from harness import CONTROL, Cluster, play, put, settle


def story(w):
    c = Cluster(w, "c", shards=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/notes", "notes")
    for name in "plan", "draft", "old", "secret":
        put(f"{ana.shared}/{name}", "first " + name)
    settle(ana, ben)
    ana.dash("rm shared/secret") if CONTROL else c.must("purge", "shared/secret", "--yes")
    settle(ana, ben), ana.stop()
    ben.dash("cd shared; cat plan; echo second plan > plan; mv draft final; rm old notes"), settle(ben)
    c.must("folder", "drop-history", "shared", "--yes")
    c["gateway1"].stop(), c.start("gateway")  # It would still have the dropped log in memory.
    before = ben.tree()
    settle(ana.start(), ben), time.sleep(2)
    alarm = json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["counts"]["rollbacks"]
    return ben.tree() == before and not alarm, f"Ben had {before}, and now has {ben.tree()}; rollbacks: {alarm}; Ana's quarantine: {[q['path'] for q in ana.quarantine()]}"


play(story)
