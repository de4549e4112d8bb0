#!/usr/bin/env python3
"""Ben downloads a file every 2 s, and then five more. He is revoked 3 s later (HOW=crash: his client is killed, and starts again).
CONTROL=1: he runs `vouch wait` first."""
import os
import time

from harness import CONTROL, eventually, given, holding, play, put, settle, small

HOW = os.environ.get("HOW")


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    for i in range(4):
        put(f"{ana.shared}/earlier{i}.txt", f"text {i}"), settle(ana), time.sleep(2)
    for i in range(5):
        put(f"{ana.shared}/reel{i}.raw", f"SECRET {i}")
    given(eventually(lambda: len(holding(ben.shared, "SECRET")) == 5, 20), "they did not arrive")
    CONTROL and settle(ben)
    time.sleep(3)
    if HOW == "crash":
        ben.kill(), settle(ben.start())
    else:
        c.must("device", "revoke", "ben")
    count = lambda: sum("reel" in r["path"] for r in c.rows("activity", "--device", "ben", "--action", "download"))
    return eventually(lambda: count() >= 5, 70, 2), f"the activity lists {count()} of Ben's 5 downloads"


play(story)
