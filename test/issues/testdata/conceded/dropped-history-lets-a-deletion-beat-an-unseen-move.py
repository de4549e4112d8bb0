#!/usr/bin/env python3
"""Ben keeps a report by renaming it. Ana, offline, deletes it under its old name and starts a new one there. Both files stand, unless the folder's
history is dropped before she connects: Ben's file is then deleted on every member without a word. CONTROL=1: no drop-history."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "conceded"))
from scenes import *


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(ben.shared + "/report.txt", "2026"), settle(ben, ana)
    do(ana, "pause")
    ana.sh("rm shared/report.txt; sleep 1.5; printf 2027 > shared/report.txt")
    ben.sh("mv shared/report.txt shared/report-2026.txt"), settle(ben)
    if not CONTROL:
        c.must("folder", "drop-history", "shared", "--yes")
    do(ana, "resume"), settle(ana, ben)
    got = ben.tree()
    return got.get("report-2026.txt") == "2026", f"ben has {got}, and status says: {words(ben).split(' gateway')[0]}"


main(story)
