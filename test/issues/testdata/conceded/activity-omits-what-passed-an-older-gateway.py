#!/usr/bin/env python3
"""The metadata servers and the devices are upgraded, and one gateway is not yet. What people save and download through it is missing from
`activity --user` for good, with no note. Needs $VOUCH_V5. CONTROL=1: the gateway is upgraded first."""
import os
import time

from harness import CONTROL, VOUCH, given, play, put, settle, small

OLD = os.environ.get("VOUCH_V5")


def story(w):
    given(OLD, "set VOUCH_V5")
    c = small(w, binary=OLD)
    c.binary = VOUCH

    def upgrade(*roles):
        for s in c.of(*roles):
            s.stop()
            s.binary = VOUCH
            given(s.start().ready(), s.name + " is not ready")

    upgrade("block", "meta", *["gateway"] * CONTROL)
    ana, ben = c.device("laptop1"), c.device("laptop2")
    c.must("user", "add", "ana", "ben"), c.must("user", "assign", "ana", "laptop1"), c.must("user", "assign", "ben", "laptop2")
    time.sleep(5), put(f"{ana.shared}/plan.txt", "plan"), settle(ana, ben)
    upgrade("gateway"), settle(ana, ben)
    got = {user: [r["action"] for r in c.rows("activity", "--user", user)] for user in ("ana", "ben")}
    return got == {"ana": ["save"], "ben": ["download"]}, f"activity lists {got}, and warns {c.admin('activity', '--user', 'ana', check=False).stderr!r}"


play(story)
