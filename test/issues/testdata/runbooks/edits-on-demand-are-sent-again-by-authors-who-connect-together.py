#!/usr/bin/env python3
"""After a backup, ana edits one file and makes another, and ben appends to both on demand. After a restore he connects, and she does a moment later."""
import os

from harness import Cluster, brief, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    old, new = os.urandom(9 << 20), os.urandom(13 << 20)
    put(f"{ana.shared}/old", old)
    settle(ana, ben)
    given(ben.vouch("evict", "shared", check=False).returncode == 0, "evict failed")
    c.back_up()
    ana.dash("printf ana | dd of=shared/old conv=notrunc status=none")
    put(f"{ana.shared}/new", new)
    settle(ana, ben)
    ben.dash("printf ben >>shared/old; printf ben >>shared/new")
    settle(ben, ana)
    ana.vouch("pause", check=False), ben.vouch("pause", check=False)
    c.successor().load().open()
    ben.vouch("resume", check=False), ana.vouch("resume", check=False)
    settle(ben, ana)
    return ana.tree() == {"old": brief(b"ana" + old[3:] + b"ben"), "new": brief(new + b"ben")}, f"the folder has {ana.tree()}, and ben has {len(ben.quarantine())} in quarantine"


play(story)
