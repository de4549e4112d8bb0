#!/usr/bin/env python3
"""After every server is rolled back, `decisions repeat` makes a lost rewind again, and what a member did to those files afterwards is undone.

The rewind had brought back three deleted files. Ana then renamed one, deleted one and edited one, and all that was acknowledged.
CONTROL=1: the cluster is restored from a backup of the same moment instead."""
import os

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    for name in ("renamed", "deleted", "edited"):
        put(f"{ana.shared}/{name}.txt", "old " + name)
    settle(ana, ben)
    before = moment()
    ben.dash("cat shared/*; rm shared/*")
    settle(ben, ana)
    c.back_up()
    c.snapshot()
    console = Console(c)
    given(console.rewind("shared", before), "the rewind was not made")
    console.stop()
    settle(ana, ben)
    ana.dash("cd shared; cat *; mv renamed.txt final.txt; rm deleted.txt; echo new > edited.txt")
    settle(ana, ben)
    want = ben.tree()
    ana.stop()
    ben.stop()
    if CONTROL:
        c = c.successor().load().open()
    else:
        c.roll_back()
        if os.environ.get("DEVICES_FIRST"):
            settle(ana.start(), ben.start())
        c.must("decisions", "repeat")
    for d in (ana, ben):
        settle(d if d.alive() else d.start())
    settle(ana, ben)
    got = ben.tree()
    say(ana.vouch("status", check=False).stdout)
    return got == want, f"the folder had {want}, and has {got}"


play(story)
