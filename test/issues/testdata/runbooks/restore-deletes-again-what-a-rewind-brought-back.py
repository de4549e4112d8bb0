#!/usr/bin/env python3
"""After a restore, a device deletes again the files that an administrator's rewind had brought back.

Ana makes files after the backup, Ben deletes them, and an administrator rewinds Ben. All see the files again.
After the restore Ben connects first. When Ana sends her files again, Ben's client deletes each one.
CONTROL=1 has Ana connect first."""
import time

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/old.txt", "old")
    settle(ana, ben)
    c.back_up()
    for i in range(5):
        put(f"{ana.shared}/shot{i}.txt", f"Ana's work {i}")
    settle(ana, ben)
    before = moment()
    ben.dash("rm shared/shot*")
    settle(ben, ana)
    console = Console(c)
    given(console.rewind("shared", before, "ben"), "nothing to rewind")
    console.stop()
    settle(ana, ben)
    want = ana.tree()
    given(len(want) == 6 and ben.tree() == want, f"the rewind left {want}")
    ana.stop(), ben.stop()
    new = c.successor().load().open()
    say(new.loaded.splitlines()[0])
    for d in (ana, ben) if CONTROL else (ben, ana):
        settle(d.start())
    time.sleep(2)
    settle(ana, ben)
    got = new.device("cleo").tree()
    say("ana:", ana.tree(), "quarantine:", [q["path"] for q in ana.quarantine()])
    say("ben:", ben.tree(), "quarantine:", [q["path"] for q in ben.quarantine()])
    say(ana.vouch("log", ana.shared, check=False).stdout, ana.vouch("status", check=False).stdout)
    gone = sorted(set(want) - set(got))
    return not gone, f"the files that the rewind brought back are deleted again: {gone}" if gone else "the folder is as the rewind left it"


play(story)
