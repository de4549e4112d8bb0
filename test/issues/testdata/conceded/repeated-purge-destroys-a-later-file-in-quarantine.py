#!/usr/bin/env python3
"""A report is purged, and Ben writes a clean one under its name. Every server is rolled back, and Ben's laptop is gone, so Ana's quarantine has
the only copy of the clean one. `decisions repeat` destroys it, without a word. CONTROL=1 gives the clean report another name."""
from harness import CONTROL, aside, brief, eventually, given, play, put, say, settle, small, words


def story(w):
    c, work = small(w), b"the report, written anew after the purge"
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/report.txt", "a draft with a password"), settle(ben, ana)
    c.snapshot()
    c.must("purge", "shared/report.txt", "--yes"), settle(ben, ana)
    put(f"{ben.shared}/report{'2' if CONTROL else ''}.txt", work), settle(ben, ana)
    given(list(ana.tree().values()) == [brief(work)], "the clean report did not arrive")
    ben.stop()
    c.roll_back(), settle(ana)
    given(eventually(lambda: work in aside(ana), 10), "the clean report is not in quarantine")
    r = c.admin("decisions", "repeat", check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    settle(ana)
    say(words(ana))
    kept = work in aside(ana) or brief(work) in ana.tree().values()
    return kept, "the clean report is kept" if kept else "the clean report, another file than the purged one, is in no folder, history or quarantine"


play(story)
