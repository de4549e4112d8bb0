#!/usr/bin/env python3
"""A rewind brings back a deleted file that ben had written, and ana renames it. Every server is rolled back, the devices connect, and `decisions repeat` makes the rewind again.
The file is back under its old name. CONTROL=1: the devices connect only after the repeat."""
import time

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ben.shared}/draft.txt", "the plan")
    settle(ben, ana)
    before = moment()
    ana.dash("cat shared/draft.txt; rm shared/draft.txt")
    settle(ana, ben)
    c.back_up()
    c.snapshot()
    console = Console(c)
    given(console.rewind("shared", before), "the rewind was not made")
    console.stop()
    settle(ana, ben)
    ana.dash("mv shared/draft.txt shared/final.txt")
    settle(ana, ben)
    want = ana.tree()
    ana.stop()
    ben.stop()
    c.roll_back()
    settle(ben.start())
    if not CONTROL:
        settle(ana.start())
    c.must("decisions", "repeat")
    settle(ana if ana.alive() else ana.start(), ben)
    time.sleep(1)
    settle(ana, ben)
    say(ana.vouch("log", "shared", check=False).stdout)
    return ana.tree() == want, f"the folder had {want}, and has {ana.tree()}"


play(story)
