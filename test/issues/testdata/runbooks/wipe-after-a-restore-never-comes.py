#!/usr/bin/env python3
"""docs/access.md: after `device revoke --wipe`, "The device removes its synced files when it next connects".

A laptop's token is made before the backup, and used after it. The cluster is restored, and the laptop is reported stolen.
CONTROL=1: the backup follows the enrolment.
"""
from harness import CONTROL, VOUCH, Cluster, Device, eventually, play, put, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/script", "the ending"), settle(ana), ana.stop()
    tokens = c.must("device", "add", "new", "--write", "shared")
    c.back_up()
    new = Device(w, "new", VOUCH)
    new.enrol(tokens), ana.enrol(c.must("device", "add", "ana", "--keep"))
    settle(new.start(), ana.start()), new.stop(), ana.stop()
    if CONTROL:
        c.back_up()
    c = c.successor().load().open()
    r = c.admin("device", "revoke", "ana", "new", "--wipe", check=False)
    ana.start(), new.start()
    eventually(lambda: not ana.tree() and not new.tree(), 35, 1)
    left = [d.name for d in (ana, new) if d.tree()]
    return r.returncode != 0 or not left, f"`revoke --wipe` exited {r.returncode} and said {(r.stdout + r.stderr).strip()!r}; still with their files: {left}"


play(story)
