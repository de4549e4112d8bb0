#!/usr/bin/env python3
"""A purge crashes a client of the sixth release that returns with unsent work, at every start. Only the servers can mend that.

While Ana is offline, Ben edits one file and adds another, which is purged. Ana has saved something unrelated. When she connects,
her client dies of a nil pointer, and takes the mount with it. CONTROL=1 has Ben delete the file instead."""
import os
import re
import time

from harness import CONTROL, Cluster, brief, eventually, given, play, put, say, settle

OLD = os.environ.get("VOUCH_V6")


def story(w):
    given(OLD, "set VOUCH_V6")
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana", binary=OLD), c.device("ben")
    put(f"{ben.shared}/notes.txt", "first")
    settle(ben, ana)
    given(ana.vouch("pause", check=False).returncode == 0, "cannot pause")
    work = b"unrelated work"
    put(f"{ana.shared}/mine.txt", work)
    put(f"{ben.shared}/notes.txt", "second")
    settle(ben)
    put(f"{ben.shared}/payroll.csv", "a secret")
    settle(ben)
    if CONTROL:
        ben.dash("rm shared/payroll.csv")
    else:
        c.must("purge", "shared/payroll.csv", "--yes")
    settle(ben)
    ana.vouch("resume", check=False)
    crashes = 0
    while crashes < 6 and eventually(lambda: not ana.alive(), 8):
        crashes += 1
        time.sleep(1)  # As its unit does.
        ana.spawn("device", "--state", ana.state)
    if crashes:
        say(*[line for line in open(ana.log, errors="replace") if re.match(r"panic|vouch/internal/device/files", line)][:5])
        panics = sum(line.startswith("panic:") for line in open(ana.log, errors="replace"))
        return False, f"ana's client ended {crashes} times in a row, with {panics} panics; her save reached ben: {'mine.txt' in ben.tree()}"
    settle(ana, ben)
    want = {"notes.txt": "second", "mine.txt": brief(work)}
    return ana.tree() == ben.tree() == want, f"the client lives, and has {sorted(ana.tree())}"


play(story)
