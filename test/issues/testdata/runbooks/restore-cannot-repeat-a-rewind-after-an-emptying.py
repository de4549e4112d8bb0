#!/usr/bin/env python3
"""`restore load` fails for good if a folder was emptied after the backup, and later rewound.

The repeated emptying dates the end of the folder's history to now, so the rewind's time "has expired". The cluster cannot be opened until
the rewind is left out with --except, and the device that missed it then sends its harm again. CONTROL=1 empties before the backup."""
from harness import CONTROL, Cluster, Console, all_in_sync, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, sick = c.device("ana"), c.device("sick")
    put(f"{ana.shared}/tmp/old.txt", "old")
    settle(ana, sick)
    steps = [c.back_up, lambda: c.must("folder", "empty", "shared", "--yes")]
    for step in steps[::-1] if CONTROL else steps:
        step()
    settle(ana, sick)
    put(f"{ana.shared}/good.txt", "good")
    settle(ana, sick)
    before = moment()
    put(f"{sick.shared}/ransom-note.txt", "harm")
    settle(sick, ana)
    sick.stop()
    console = Console(c)
    given(console.rewind("shared", before, "sick"), "nothing to rewind")
    console.stop()
    settle(ana)
    want = ana.tree()
    new = c.successor().start("meta", "block", wait=False)
    for attempt in range(3):
        r = new.admin("restore", "load", w.backups, check=False)
        say("restore load:", r.returncode, r.stderr.strip())
        if r.returncode == 0:
            break
    stuck = r.returncode != 0
    if stuck:
        say("restore open:", new.admin("restore", "open", new.dir, "--none-revoked", check=False).stderr.strip())
        new.must("restore", "load", w.backups, "--except", c.orders()[-1]["order"])
    new.open()
    settle(ana)
    all_in_sync(sick.start(), ana, seconds=20)
    got = ana.tree()
    if stuck:
        return False, f"restore load failed 3 times, and went on only without the rewind; the folder then has {sorted(got)}, not {sorted(want)}"
    return got == want, f"the load finished, and the folder has {sorted(got)}"


play(story)
