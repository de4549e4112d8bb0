#!/usr/bin/env python3
"""An administrator's rewind deletes an empty directory, and a member brings it back with `vouch restore`. A restore repeats only the first.

CONTROL=1: the member makes it again with mkdir."""
from harness import CONTROL, Cluster, Console, given, moment, play, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    before = moment()
    ana.dash("mkdir shared/renders")
    settle(ana)
    c.back_up()
    given(Console(c).rewind("shared", before), "the rewind was not made")
    settle(ana)
    if CONTROL:
        ana.dash("mkdir shared/renders")
    else:
        given(ana.vouch("restore", f"{ana.shared}/renders", check=False).returncode == 0, "it was not brought back")
    settle(ana)
    given(ana.tree() == {"renders": "dir"}, "it is not back")
    c = c.successor().load().open()
    settle(ana, ana)
    got = c.device("cleo").tree()
    return got == {"renders": "dir"}, f"the folder has {got}, and Ana's status begins {ana.vouch('status', check=False).stdout.splitlines()[0]!r}"


play(story)
