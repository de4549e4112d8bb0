#!/usr/bin/env python3
"""`cluster recover --help`: "If it fails or is interrupted, run it again." docs/guarantees.md: it "repeats the decisions that it finds, and no device gets in before it has".

A file is purged while one metadata server is down, and the other two then lose their disks. The recovery is interrupted while it waits for the shards' leaders,
and is run again. CONTROL=1: it is interrupted three seconds sooner.
"""
import signal
import time

from harness import CONTROL, Other, eventually, given, play, put, settle, small


def story(w):
    c = small(w, metas=3)
    ana = c.device("ana")
    put(f"{ana.shared}/payroll.csv", "LEAKED"), settle(ana), c.back_up(), time.sleep(1)
    c["meta3"].stop()
    c.must("purge", "shared/payroll.csv", "--yes")
    given(eventually(lambda: not ana.tree(), 10), "the purge did not arrive")
    for name in "meta1", "meta2":
        c[name].kill(), c[name].wipe()
    c.start("meta", wait=False), time.sleep(3)
    recovery = Other(w, *c.argv("cluster", "recover", "--accept-loss"))
    given("control group goes on" in recovery.hear(), "the recovery did not begin")
    time.sleep(3.3 if CONTROL else 6.3)
    recovery.stop(signal.SIGINT)
    given(recovery.proc.returncode != 0, "it ended before the interruption")
    time.sleep(5)
    again = c.admin("cluster", "recover", "--accept-loss", check=False)
    time.sleep(5)
    ben = c.device("ben")
    settle(ana, ben)
    status = c.admin("cluster", "status", check=False)
    return not ben.tree() and not ana.tree(), (f"run again, it exits {again.returncode} with {again.stderr.splitlines()[0]!r}. A new laptop has {ben.tree()}, Ana's has {ana.tree()}, "
                                               f"and `cluster status` exits {status.returncode}")


play(story)
