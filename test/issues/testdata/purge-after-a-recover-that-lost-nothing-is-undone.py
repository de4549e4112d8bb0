#!/usr/bin/env python3
"""S6, C8, R6. While Ana's laptop is off, `recover` is run and loses nothing. Afterwards Ben edits one of her files and deletes another,
and history is dropped. Ana's return must change nothing. CONTROL=1 has no recover."""
from oplib import *


def story(w):
    c = Cluster(w, "c", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(ana.shared + "/plan", "1"), put(ana.shared + "/purged", "secret")
    need(ana.wait() and ben.wait(), "not in sync"), ana.stop()
    if not CONTROL:
        time.sleep(1), c["meta3"].kill(), c["meta2"].stop(), c["meta2"].start(), time.sleep(5)
        c.must("cluster", "recover", "--accept-loss")
    need(ben.wait(), "not in sync")
    sh("cat plan; echo 2 > plan; sleep 1; echo 3 > plan; rm purged", ben.shared), need(ben.wait(), "no acknowledgment")
    c.must("folder", "drop-history", "shared", "--yes")
    c["gateway1"].stop(), c.start("gateway")  # It would still have the dropped log in memory.
    before = tree(ben.shared)
    need(ana.start().wait() and ben.wait(), "not in sync")
    return tree(ben.shared) == before, f"Ben had {before}, and now has {tree(ben.shared)}"


main(story)
