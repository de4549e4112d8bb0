#!/usr/bin/env python3
"""Ben ignores payroll.csv while Ana is away. She saves one. She connects while the block servers are down, for 70 s.
Anyone's rule stops a queued file. CONTROL=1: they are down for 10 s."""
import time

from harness import CONTROL, play, put, say, settle, small, words


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    ana.vouch("pause")
    put(f"{ben.shared}/.vouchignore", "payroll.csv\n")
    settle(ben)
    put(f"{ana.shared}/payroll.csv", "SECRET,ana,90000\n")
    ben.stop(), c.stop_all(), c.start("meta", "block"), c.start("gateway")
    [s.stop() for s in c.of("block")]
    ana.vouch("resume")
    time.sleep(10 if CONTROL else 70)
    say(words(ana))
    c.start("block")
    settle(ana, ben.start(), seconds=40)
    say(words(ana))
    leaked = "payroll.csv" in ben.tree() or ben.history("shared/payroll.csv")
    return not leaked, "payroll.csv reached Ben, though his rule was committed before it was saved" if leaked else "the file stayed"


play(story)
