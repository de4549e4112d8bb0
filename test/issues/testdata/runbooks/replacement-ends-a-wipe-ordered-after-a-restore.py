#!/usr/bin/env python3
"""docs/access.md: a wipe's order outlasts the name's being added again.

A laptop gets a new token after the backup. The cluster is restored, the laptop is reported stolen, and the runbook
"A lost laptop" is followed: `revoke --wipe`, and `device add` for its replacement. Then the thief connects.
CONTROL=1: the name is not added again.
"""
from harness import CONTROL, Cluster, eventually, play, put, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    put(f"{ana.shared}/script", "the ending"), settle(ana), ana.stop()
    c.back_up()
    ana.enrol(c.must("device", "add", "ana", "--keep")), settle(ana.start()), ana.stop()
    c = c.successor().load().open()
    c.must("device", "revoke", "ana", "--wipe")
    if not CONTROL:
        c.must("device", "add", "ana", "--write", "shared")
    ana.start()
    wiped = eventually(lambda: not ana.tree(), 25, 1)
    return wiped, f"the stolen laptop has {ana.tree()}, and `device wipes` says {c.must('device', 'wipes', 'ana')!r}"


play(story)
