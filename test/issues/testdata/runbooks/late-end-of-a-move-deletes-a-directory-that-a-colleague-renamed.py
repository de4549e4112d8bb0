#!/usr/bin/env python3
"""Ana moves a directory to a folder that the backup does not grant her, so after a restore it comes back. Ben renames it, and ana's device shows that.
When the grant is given again, her device deletes the directory under its new name. CONTROL=1: he renames the file in it instead."""
import time

from harness import CONTROL, Cluster, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    for folder in ("shared", "archive"):
        c.must("folder", "create", folder)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/job/plan.txt", "the plan")
    settle(ana, ben)
    c.back_up()
    c.must("member", "add", "archive", "ana")
    settle(ana)
    ana.dash("mv shared/job archive/")
    settle(ana, ben)
    new = c.successor().load().open()
    settle(ana, ben)
    ben.dash("mv shared/job/plan.txt shared/job/next-year.txt" if CONTROL else "mv shared/job shared/next-year")
    settle(ben, ana)
    want = ben.tree()
    new.must("member", "add", "archive", "ana")
    time.sleep(3)
    settle(ana, ben)
    return ben.tree() == want, f"ben had {want}, and has {ben.tree()}"


play(story)
