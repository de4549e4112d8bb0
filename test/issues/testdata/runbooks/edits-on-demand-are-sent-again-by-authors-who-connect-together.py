#!/usr/bin/env python3
"""After a backup, ana edits one file and makes another, and ben appends to both on demand. After a restore he connects, and she does a moment later."""
from rblib import *


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    old, new = os.urandom(9 << 20), os.urandom(13 << 20)
    put(ana.shared + "/old", old)
    settle(ana, ben)
    need(ben.cmd("evict", "shared").returncode == 0, "evict failed")
    c.back_up()
    ana.sh("printf ana | dd of=shared/old conv=notrunc status=none")
    put(ana.shared + "/new", new)
    settle(ana, ben)
    ben.sh("printf ben >>shared/old; printf ben >>shared/new")
    settle(ben, ana)
    ana.cmd("pause"), ben.cmd("pause")
    c.successor().load().open()
    ben.cmd("resume"), ana.cmd("resume")
    settle(ben, ana)
    return ana.tree() == {"old": brief(b"ana" + old[3:] + b"ben"), "new": brief(new + b"ben")}, f"the folder has {ana.tree()}, and ben has {len(ben.quarantine())} in quarantine"


main(story)
