#!/usr/bin/env python3
"""`restore load` repeats an `empty` that `restore init` did not name, on a backup taken after it.

A mistaken `empty` is undone by restoring from the off-site copy of the backups, which is older than the mistake and knows no order. Backups then go on
into the usual directory. A later restore from the newest of those names nothing to leave out, and empties the folder.
CONTROL=1 makes the first restore from the usual directory, with --except."""
import shutil

from harness import CONTROL, Cluster, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/film.txt", "a year of work")
    settle(ana)
    c.back_up()
    offsite = shutil.copytree(w.backups, f"{w.root}/offsite")
    c.must("folder", "empty", "shared", "--yes")
    settle(ana)
    order = c.orders()[0]["order"]
    c.lose()
    second = Cluster(w, "second", backup=w.backups if CONTROL else offsite, authority=c.authority).load(*(["--except", order] if CONTROL else [])).open()
    put(f"{ana.shared}/later.txt", "later work")
    settle(ana)
    want = ana.tree()
    given(len(want) == 2, f"the first restore left {want}")
    r = second.admin("backup", w.backups, check=False)
    if r.returncode != 0 or order in r.stderr:
        return True, "the backup tells of the order that this cluster lacks"
    second.lose()
    third = Cluster(w, "third", backup=w.backups, authority=c.authority)
    told = third.admin("restore", "init", w.backups, f"{third.dir}.toml", f"{third.dir}-again", "--authority", c.authority, check=False)
    given(told.returncode == 0, told.stderr)
    if order in told.stderr:
        return True, "restore init names the order"
    got = third.load().open().device("cleo").tree()
    return got == want, f"restore init named no order; the backup had {sorted(want)}, and the folder has {sorted(got)}"


play(story)
