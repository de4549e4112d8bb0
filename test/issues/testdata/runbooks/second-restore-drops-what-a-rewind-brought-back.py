#!/usr/bin/env python3
"""docs/backup.md: "Backups may be restored in any order", and a restore repeats a rewind.

Monday's backup is taken, a laptop ruins a file, Tuesday's backup is taken, and an administrator rewinds the folder and drops its history.
The cluster is lost. The operator restores Monday's backup and backs up, as the runbook says, and then restores Tuesday's, which has more work.
CONTROL=1: Tuesday's is restored at once."""
from harness import CONTROL, Cluster, Console, given, moment, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/script.txt", "good")
    settle(ana, ben)
    c.back_up()
    before = moment()
    ben.dash("cat shared/script.txt; echo ruined > shared/script.txt")
    settle(ben, ana)
    c.back_up()
    given(Console(c).rewind("shared", before), "the rewind was not made")
    settle(ana, ben)
    given(ana.tree() == {"script.txt": "good"}, "the rewind did nothing")
    c.must("folder", "drop-history", "shared", "--yes")
    if not CONTROL:
        c = c.successor("monday", number=1).load().open()
        settle(ana, ben)
        given(ana.tree() == {"script.txt": "good"}, "the first restore is wrong")
        c.back_up()
    c = c.successor("tuesday", number=2).load().open()
    settle(ana, ben)
    c.must("decisions", "repeat")
    settle(ana, ben)
    sizes, aside = [r.get("size") for r in ana.history("shared/script.txt")], ana.quarantine() + ben.quarantine()
    return len("good") in sizes or bool(aside), f"the folder has {ana.tree()}, the file's revisions have {sizes} bytes, and {len(aside)} items are in quarantine"


play(story)
