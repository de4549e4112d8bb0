#!/usr/bin/env python3
"""A rewind brings back a deleted file. A laptop deletes it and is switched off, and a second rewind brings it back again. Every server is then rolled back,
the devices connect, and `decisions repeat` makes both rewinds again. The laptop deletes the file once more, though the second rewind had undone that.
CONTROL=1: there is no rollback."""
from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/plan.txt", "the plan")
    settle(ana, ben)
    first = moment()
    ben.dash("cat shared/plan.txt; rm shared/plan.txt")
    settle(ben, ana)
    c.back_up()
    c.snapshot()
    console = Console(c)
    given(console.rewind("shared", first), "the first rewind was not made")
    settle(ana, ben)
    second = moment()
    ben.dash("cat shared/plan.txt; rm shared/plan.txt")
    settle(ben, ana)
    ben.stop()
    given(console.rewind("shared", second), "the second rewind was not made")
    console.stop()
    settle(ana)
    want = ana.tree()
    given(want, "the file is not back")
    if not CONTROL:
        c.roll_back()
    settle(ben.start(), ana)
    r = c.admin("decisions", "repeat", check=False)
    say(r.returncode, r.stderr)
    settle(ben, ana)
    say(ana.vouch("log", "shared/plan.txt", check=False).stdout)
    return ana.tree() == want, f"the folder had {want}, and has {ana.tree()}"


play(story)
