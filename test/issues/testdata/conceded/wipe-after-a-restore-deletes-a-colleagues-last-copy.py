#!/usr/bin/env python3
"""Ben saves after the backup, and his machine is lost with the servers. Only Ana's laptop has that save, and it is wiped.
docs/access.md: a wipe "keeps whatever may be nowhere else". CONTROL=1: she connects with no wipe, and quarantines it."""
from harness import CONTROL, given, holding, play, put, say, settle, small, wipe


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/old.txt", "yesterday")
    settle(ben, ana)
    c.back_up()
    put(f"{ben.shared}/new.txt", "BENS-WORK")
    settle(ben, ana)
    ana.stop(), ben.stop()
    given(holding(ana.state, "BENS-WORK"), "Ana never had it")
    c = c.successor().load().open()
    settle(ana.start()) if CONTROL else say(wipe(c, ana))
    ana.stop()
    kept = holding(ana.state, "BENS-WORK") or "new.txt" in c.device("cy").tree()
    return bool(kept), "the last copy is kept" if kept else "the wipe deleted the last copy of Ben's acknowledged save, and did not name it"


play(story)
