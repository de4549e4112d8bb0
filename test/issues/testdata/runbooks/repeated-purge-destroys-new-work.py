#!/usr/bin/env python3
"""`decisions repeat` destroys a save that was made after the servers went back, if a lost purge named that file.

A file is purged, and every server is then rolled back, so it shows again. Ben replaces it with new, harmless content, which is acknowledged.
The repeated purge has no reach: it takes his revision from every device and from history. CONTROL=1 saves it under another name."""
from harness import CONTROL, Cluster, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/report.txt", "a draft with a password")
    settle(ben, ana)
    c.snapshot()
    c.must("purge", "shared/report.txt", "--yes")
    settle(ana, ben)
    c.roll_back()
    settle(ana, ben)
    work = "the report, written anew since"
    ben.dash(f"cat shared/report.txt >/dev/null; printf '{work}' > shared/report{'2' if CONTROL else ''}.txt")
    settle(ben, ana)
    given(work in ana.tree().values(), "the new save did not arrive")
    r = c.admin("decisions", "repeat", check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    settle(ana, ben)
    kept = [*ana.tree().values(), *(open(q["file"]).read() for d in (ana, ben) for q in d.quarantine())]
    say(ben.vouch("status", check=False).stdout, ben.vouch("log", ben.shared, check=False).stdout)
    return work in kept, "the new save is kept" if work in kept else "the save made after the rollback is in no folder, history or quarantine"


play(story)
