#!/usr/bin/env python3
"""After a restore, a file that was moved to another folder is back in the first, if its copy was since purged, deleted or edited by a colleague.

The mover takes each copy for lost, and gives up its acknowledged deletion. So a purged secret is a current file again, in the folder
from which it had been taken away. CONTROL=1 leaves the copies alone."""
from harness import CONTROL, Cluster, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    for name in ("shared", "private"):
        c.must("folder", "create", name)
    ana, ben = c.device("ana", "shared", "private"), c.device("ben", "private")
    for name in ("purged", "deleted", "edited"):
        put(f"{ana.shared}/{name}.txt", "to be " + name)
    settle(ana)
    c.back_up()
    ana.dash("mv shared/*.txt private/")
    settle(ana, ben)
    if not CONTROL:
        c.must("purge", "private/purged.txt", "--yes")
        ben.dash("rm private/deleted.txt; echo more >> private/edited.txt")
    settle(ben, ana)
    given(ana.tree() == {}, "the move did not end")
    ben.stop()
    new = c.successor().load().open()
    settle(ana)
    settle(ben.start(), ana)
    got = new.device("cleo").tree()
    say(ana.vouch("status", check=False).stdout)
    return not got, f"the first folder has {got} again" if got else "the first folder stays empty"


play(story)
