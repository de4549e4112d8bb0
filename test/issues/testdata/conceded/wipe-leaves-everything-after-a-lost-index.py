#!/usr/bin/env python3
"""A lost laptop's index is lost too. The wipe removes nothing, though the servers could say which bytes they have.
CONTROL=1: it has its index."""
import shutil

from harness import CONTROL, holding, play, put, settle, small, wipe


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(f"{ana.shared}/plan.txt", "SECRET"), settle(ana), ana.stop()
    CONTROL or shutil.rmtree(f"{ana.state}/index")
    report = wipe(c, ana)
    ana.stop()
    left = holding(ana.state, "SECRET")
    return not left, "the synced file is still on the laptop. " + report if left else "it is gone"


play(story)
