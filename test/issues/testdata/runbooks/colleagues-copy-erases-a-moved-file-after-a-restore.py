#!/usr/bin/env python3
"""Offline, ben copies a template to another folder and fills the copy in. Ana moves the template to that very place, and the cluster is restored from
an earlier backup. Her move is sent again without its mark, so his edit erases the template. CONTROL=1: there is no restore."""
from rblib import *


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    for folder in ("inbox", "done"):
        c.must("folder", "create", folder)
    ana, ben = c.device("ana", "inbox", "done"), c.device("ben", "inbox", "done")
    put(ana.mount + "/inbox/form", "blank")
    settle(ana, ben)
    c.back_up()
    ben.cmd("pause")
    ben.sh("cp inbox/form done/form; sleep 1; echo filled > done/form")
    ana.sh("mv inbox/form done/form")
    settle(ana)
    if not CONTROL:
        c.successor().load().open()
    settle(ana)
    ben.cmd("resume")
    settle(ben, ana)
    got = tree(ana.mount)
    return "blank" in got.values(), f"the folders have {got}"


main(story)
