#!/usr/bin/env python3
"""Ana's save is acknowledged, and her laptop goes missing. Every server is rolled back, and the laptop is ordered wiped.
docs/access.md: a wipe "keeps whatever may be nowhere else". CONTROL=1: a restore from a backup takes the rollback's place."""
from harness import CONTROL, holding, play, put, say, settle, small, wipe


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(f"{ana.shared}/old.txt", "yesterday")
    settle(ana)
    c.back_up() if CONTROL else c.snapshot()
    put(f"{ana.shared}/new.txt", "TODAYS-WORK")
    settle(ana)
    ana.stop()
    if CONTROL:
        c = c.successor().load().open()
    else:
        c.roll_back()
    say(wipe(c, ana))
    ana.stop()
    kept = holding(ana.state, "TODAYS-WORK") or "new.txt" in c.device("ben").tree()
    return bool(kept), "the only copy is kept" if kept else f"Ana's acknowledged save is on no server and no longer on her laptop; cluster status exits {c.admin('cluster', 'status', check=False).returncode}"


play(story)
