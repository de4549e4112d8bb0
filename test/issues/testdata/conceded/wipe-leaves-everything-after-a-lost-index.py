#!/usr/bin/env python3
"""A lost laptop's index is lost too. The wipe removes nothing, though the servers could say which bytes they have.
CONTROL=1: it has its index."""
from scenes import *


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(ana.shared + "/plan.txt", "SECRET"), settle(ana), ana.stop()
    CONTROL or shutil.rmtree(ana.state + "/index")
    report = wipe(c, ana)
    ana.stop()
    left = holding(ana.state, "SECRET")
    return not left, "the synced file is still on the laptop. " + report if left else "it is gone"


main(story)
