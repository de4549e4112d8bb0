#!/usr/bin/env python3
"""As restore-brings-back-a-moved-and-purged-file, but the move and the purge were made under the sixth release, and then everything was upgraded.

After a restore the purged secret is a current file again, in the folder from which it was taken, and strangers get it.
Needs $VOUCH_V6. CONTROL=1: the file is moved and purged after the upgrade."""
import os

from harness import CONTROL, VOUCH, Cluster, given, play, put, settle


def story(w):
    given(os.environ.get("VOUCH_V6"), "set VOUCH_V6")
    c = Cluster(w, "cluster", binary=os.environ["VOUCH_V6"]).start()
    c.must("folder", "create", "shared", "private")
    ana = c.device("ana", "shared", "private")
    put(f"{ana.shared}/payroll.txt", "the secret")
    settle(ana)
    c.back_up()

    def move():
        ana.dash("mv shared/payroll.txt private/")
        settle(ana)
        c.must("purge", "private/payroll.txt", "--yes")
        settle(ana)

    if not CONTROL:
        move()
    for s in c.of("block") + c.of("meta") + c.of("gateway"):
        s.stop()
        s.binary = VOUCH
        given(s.start().ready(), s.name + " is not ready")
    ana.stop()
    c.binary = ana.binary = VOUCH
    settle(ana.start())
    if CONTROL:
        move()
    given(ana.tree() == ana.tree("private") == {}, "the file is not gone")
    new = c.successor().load().open()
    settle(ana, ana)
    got = new.device("cleo").tree()
    return not got, f"the first folder has {got} again" if got else "the first folder stays empty"


play(story)
