#!/usr/bin/env python3
"""A restore repeats a rewind and a later `drop-history`, and what a member did to the rewound files in between is undone.

The rewind had brought back three deleted files. Ana then renamed one, deleted one and edited one. CONTROL=1: no history is dropped."""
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
    given(Console(c).rewind("shared", before), "the rewind was not made")
    settle(ana, ben)
    ana.dash("cd shared; cat *; mv renamed.txt final.txt; rm deleted.txt; echo new > edited.txt")
    settle(ana, ben)
    if not CONTROL:
        c.must("folder", "drop-history", "shared", "--yes")
    want = ben.tree()
    c = c.successor().load().open()
    settle(ana, ben, ana, ben)
    got = ben.tree()
    say(c.loaded, ana.vouch("status", check=False).stdout)
    return got == want, f"the folder had {want}, and has {got}"


play(story)
