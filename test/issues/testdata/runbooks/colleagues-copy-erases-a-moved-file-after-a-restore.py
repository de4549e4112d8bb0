#!/usr/bin/env python3
"""Offline, ben copies a template to another folder and fills the copy in. Ana moves the template to that very place, and the cluster is restored from
an earlier backup. Her move is sent again without its mark, so his edit erases the template. CONTROL=1: there is no restore."""
from harness import CONTROL, Cluster, play, put, settle, tree


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    for folder in ("inbox", "done"):
        c.must("folder", "create", folder)
    ana, ben = c.device("ana", "inbox", "done"), c.device("ben", "inbox", "done")
    put(f"{ana.mount}/inbox/form", "blank")
    settle(ana, ben)
    c.back_up()
    ben.vouch("pause", check=False)
    ben.dash("cp inbox/form done/form; sleep 1; echo filled > done/form")
    ana.dash("mv inbox/form done/form")
    settle(ana)
    if not CONTROL:
        c.successor().load().open()
    settle(ana)
    ben.vouch("resume", check=False)
    settle(ben, ana)
    got = tree(ana.mount)
    return "blank" in got.values(), f"the folders have {got}"


play(story)
