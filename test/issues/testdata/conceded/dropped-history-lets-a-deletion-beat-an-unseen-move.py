#!/usr/bin/env python3
"""Ben keeps a report by renaming it. Ana, offline, deletes it under its old name and starts a new one there. Both files stand, unless the folder's
history is dropped before she connects: Ben's file is then deleted on every member without a word. CONTROL=1: no drop-history."""
from harness import CONTROL, play, put, settle, small, words


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/report.txt", "2026"), settle(ben, ana)
    ana.vouch("pause")
    ana.dash("rm shared/report.txt; sleep 1.5; printf 2027 > shared/report.txt")
    ben.dash("mv shared/report.txt shared/report-2026.txt"), settle(ben)
    if not CONTROL:
        c.must("folder", "drop-history", "shared", "--yes")
    ana.vouch("resume"), settle(ana, ben)
    got = ben.tree()
    return got.get("report-2026.txt") == "2026", f"ben has {got}, and status says: {words(ben).split(' gateway')[0]}"


play(story)
