#!/usr/bin/env python3
"""The metadata servers and the devices are upgraded, and one gateway is not yet. What people save and download through it is missing from
`activity --user` for good, with no note. Needs $VOUCH_V5. CONTROL=1: the gateway is upgraded first."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "conceded"))
from scenes import *


def story(w):
    need(OLD, "set VOUCH_V5")
    c = small(w, binary=OLD)
    c.binary = VOUCH

    def upgrade(*roles):
        for s in c.of(*roles):
            s.stop()
            s.binary = VOUCH
            need(s.start().ready(), s.name + " is not ready")

    upgrade("block", "meta", *["gateway"] * CONTROL)
    ana, ben = c.device("laptop1"), c.device("laptop2")
    c.must("user", "add", "ana", "ben"), c.must("user", "assign", "ana", "laptop1"), c.must("user", "assign", "ben", "laptop2")
    time.sleep(5), put(ana.shared + "/plan.txt", "plan"), settle(ana, ben)
    upgrade("gateway"), settle(ana, ben)
    got = {user: [r["action"] for r in rows(c, "activity", "--user", user)] for user in ("ana", "ben")}
    return got == {"ana": ["save"], "ben": ["download"]}, f"activity lists {got}, and warns {c.admin('activity', '--user', 'ana').stderr!r}"


main(story)
