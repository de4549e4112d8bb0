#!/usr/bin/env python3
"""docs/access.md: `device wipes` says whether the stolen laptop has been wiped, and "others lose nothing".

A laptop is retired with a plain `revoke`, so that it keeps its files, and is left running. Much later the cluster is restored. Later still a new laptop
takes the name, is stolen, and is ordered wiped. The cluster knows both keys. CONTROL=1: there is no restore.
"""
import json
import time

from harness import CONTROL, Cluster, eventually, play, put, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    old = c.device("ana-laptop")
    put(f"{old.shared}/script", "the ending"), settle(old), old.stop()
    c.must("device", "revoke", "ana-laptop")
    c.back_up()
    if not CONTROL:
        c = c.successor().load().open()
    stolen = c.device("ana-laptop", home="new")
    stolen.stop()
    c.must("device", "revoke", "ana-laptop", "--wipe")
    old.start()
    eventually(lambda: not old.tree(), 15, 1), time.sleep(2)
    said = json.loads(c.must("device", "wipes", "ana-laptop", "--json"))
    return bool(old.tree()) and not any(row["wiped"] for row in said), f"the stolen laptop has not connected. The retired one has {old.tree()}. `device wipes`: {said}"


play(story)
