#!/usr/bin/env python3
"""The console, under its own administrator's name as the manual says, rewinds a folder by mistake, and takes that back by rewinding only
"console (administrator)". A restore repeats the first as "admin", and fails on the second with "no such device". The first can no longer be
left out, so the mistake stands on every member.
HOW=drop adds a later drop-history, which makes the loss final. CONTROL=1: the console runs as "admin"."""
import os
import time

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    name = "admin" if CONTROL else "console"
    if not CONTROL:
        c.must("add-admin", name, f"{c.dir}/console")
    console, ana = Console(c, f"{c.dir}/{name}"), c.device("ana")
    put(f"{ana.shared}/scene.txt", "draft"), settle(ana)
    long_ago = moment()
    put(f"{ana.shared}/scene.txt", "final"), put(f"{ana.shared}/new.txt", "new work"), settle(ana)
    c.back_up()
    before_the_mistake = moment()
    given(console.rewind("shared", long_ago), "no first rewind")
    given(console.rewind("shared", before_the_mistake, name + " (administrator)"), "no second rewind")
    if os.environ.get("HOW") == "drop":
        c.must("folder", "drop-history", "shared", "--yes")
    settle(ana)
    want = ana.tree()
    given(want == {"scene.txt": "final", "new.txt": "new work"}, f"the mistake was not taken back: {want}")
    time.sleep(1)
    new = c.successor().start("meta", "block", wait=False)
    r = new.admin("restore", "load", w.backups, check=False)
    if r.returncode:
        say("restore load:", r.stderr.splitlines()[-1])
        first, second = (o["order"] for o in c.orders()[:2])
        say("leaving out both:", new.admin("restore", "load", w.backups, "--except", f"{first},{second}", check=False).stderr.strip())
        new.must("restore", "load", w.backups, "--except", second)  # As it advises.
    new.open()
    settle(ana)
    got = new.device("ben").tree()
    say("ana:", ana.tree(), "quarantine:", len(ana.quarantine()), "revisions of new.txt:", len(ana.history("shared/new.txt")))
    return got == want, f"the backup and the lost cluster both had {want}, and the restored one has {got}"


play(story)
