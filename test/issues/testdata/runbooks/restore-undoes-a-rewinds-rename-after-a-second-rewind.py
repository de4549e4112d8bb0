#!/usr/bin/env python3
"""Ben's laptop renames a file, and a rewind gives it its name back. The laptop renames it again and is switched off, and a second rewind undoes that too.
After a restore, which repeats both, the laptop connects, and the file has its first bad name. CONTROL=1: the laptop hears of the second rewind."""
from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/plan.txt", "the plan")
    settle(ana, ben)
    first = moment()
    ben.dash("mv shared/plan.txt shared/plan.bad1")
    settle(ben, ana)
    c.back_up()
    console = Console(c)
    given(console.rewind("shared", first), "the first rewind was not made")
    settle(ana, ben)
    second = moment()
    ben.dash("mv shared/plan.txt shared/plan.bad2")
    settle(ben, ana)
    if not CONTROL:
        ben.stop()
    given(console.rewind("shared", second, "ben"), "the second rewind was not made")
    console.stop()
    settle(ana, *[ben] * CONTROL)
    want = ana.tree()
    ben.stop()
    c.successor().load().open()
    settle(ben.start(), ana)
    say(ana.vouch("log", "shared", check=False).stdout)
    return ana.tree() == want, f"the folder had {want}, and has {ana.tree()}"


play(story)
