#!/usr/bin/env python3
"""After a rollback of every server, `decisions repeat` deletes for good the work that was saved since the rollback.

A lost `folder empty` is repeated. If the folder's history was dropped between the rollback and the repeat, the order's reach
covers the new files too. They are deleted on every member, and their history and blocks go.
CONTROL=1 leaves out the drop-history."""
from harness import CONTROL, Cluster, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/old.txt", "old")
    settle(ana, ben)
    c.snapshot()
    for i in range(20):
        put(f"{ana.shared}/scratch{i}.txt", f"scratch {i}")
    settle(ana, ben)
    c.must("folder", "empty", "shared", "--yes")
    settle(ana, ben)
    say("every server goes back to before the emptying")
    c.roll_back()
    settle(ana, ben)
    work = {f"new{i}.txt": f"saved after the rollback {i}" for i in range(5)}
    for name, text in work.items():
        put(f"{ben.shared}/{name}", text)
    settle(ben, ana)
    if not CONTROL:
        c.admin("folder", "drop-history", "shared", "--yes", check=False)  # It may refuse.
    settle(ben, ana)
    given(work.items() <= ana.tree().items(), "the new work did not arrive")
    r = c.admin("decisions", "repeat", check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    settle(ana, ben)
    cleo = c.device("cleo")
    gone = sorted(name for name, text in work.items() if cleo.tree().get(name) != text)
    say("trees:", ana.tree(), ben.tree(), cleo.tree())
    logged = [name for name in gone if cleo.history("shared/" + name)]
    aside = [q["path"] for d in (ana, ben) for q in d.quarantine()]
    if gone:
        return False, f"decisions repeat deleted {len(gone)} of 5 files saved after the rollback; {len(logged)} are in history, and quarantines have {aside}"
    return True, "the work since the rollback is all there"


play(story)
