#!/usr/bin/env python3
"""Offline, Ana links one synced file, copies a second and moves a third to another folder. Her laptop is then wiped.
The servers have all of those bytes. CONTROL=1: she renames the three within their folder."""
import time

from harness import CONTROL, holding, play, put, say, settle, small, wipe


def story(w):
    c, names = small(w, "other"), ("linked", "copied", "moved")
    ana = c.device("ana", "shared", "other")
    for n in names:
        put(f"{ana.shared}/{n}", f"SECRET-{n}\n" * 100)
    settle(ana), c["gateway1"].stop(), time.sleep(5)
    ana.dash("cd shared; mv linked a; mv copied b; mv moved c" if CONTROL else "cd shared; ln linked a; cp copied b; mv moved ../other/")
    time.sleep(3), ana.stop(), c.start("gateway")
    say(wipe(c, ana))
    ana.stop()
    left = [n for n in names if holding(ana.state, "SECRET-" + n)]
    return not left, f"the wiped laptop still has the synced files that were {left}" if left else "their bytes are gone"


play(story)
