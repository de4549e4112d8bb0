#!/usr/bin/env python3
"""S6, C8, R6. While Ana's laptop is off, `recover` is run and loses nothing. Afterwards Ben edits one of her files and deletes another,
and history is dropped. Ana's return must change nothing. CONTROL=1 has no recover."""
import time

from harness import CONTROL, Cluster, dash, given, play, put, tree


def story(w):
    c = Cluster(w, "c", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/plan", "1"), put(f"{ana.shared}/purged", "secret")
    given(ana.in_sync() and ben.in_sync(), "not in sync"), ana.stop()
    if not CONTROL:
        time.sleep(1), c["meta3"].kill(), c["meta2"].stop(), c["meta2"].start(), time.sleep(5)
        c.must("cluster", "recover", "--accept-loss")
    given(ben.in_sync(), "not in sync")
    dash("cat plan; echo 2 > plan; sleep 1; echo 3 > plan; rm purged", ben.shared, check=False), given(ben.in_sync(), "no acknowledgment")
    c.must("folder", "drop-history", "shared", "--yes")
    c["gateway1"].stop(), c.start("gateway")  # It would still have the dropped log in memory.
    before = tree(ben.shared)
    given(ana.start().in_sync() and ben.in_sync(), "not in sync")
    return tree(ben.shared) == before, f"Ben had {before}, and now has {tree(ben.shared)}"


play(story)
