#!/usr/bin/env python3
"""Ben is removed while Ana is away, and `decisions keep` copies that beside the backups. Every server is rolled back.
The keeper runs on, and the administrator who decided asks `cluster status`. It is right if Ben stays out or that exits 1.
CONTROL=1: the administrator knows to run `decisions repeat`."""
import time

from harness import CONTROL, Other, eventually, given, holding, play, put, say, settle, small


def story(w):
    c = small(w, metas=3)
    ana, ben = c.device("ana"), c.device("ben")
    ben.stop(), put(f"{ana.shared}/plan.txt", "SECRET"), settle(ana), ana.stop()
    c.back_up(), c.snapshot()
    keep = lambda: Other(w, *c.argv("decisions", "keep", w.backups), stdout=None)
    keeper = keep()
    c.must("member", "remove", "shared", "ben")
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 40, 1), "the cluster was not well: " + c.admin("cluster", "status", check=False).stderr)
    c.roll_back()
    keeper.alive() or keep()
    CONTROL and c.must("decisions", "repeat")
    time.sleep(20)
    reads = ben.start().in_sync(15) and holding(ben.mount, "SECRET")
    quiet = eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 15, 1)
    say(c.admin("cluster", "status", check=False).stdout)
    return not (reads and quiet), "the removed member fetched a file that he never had, and cluster status exits 0" if reads and quiet else "he stays out, or there is an alarm"


play(story)
