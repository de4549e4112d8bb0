#!/usr/bin/env python3
"""Ana moves a job from one folder to another. Ben, offline, makes the same move, and then reads and edits the file. Nobody else has changed it,
so his edit should be the file. CONTROL=1: both move it within one folder."""
from harness import CONTROL, Cluster, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    for folder in ("inbox", "done"):
        c.must("folder", "create", folder)
    ana, ben = c.device("ana", "inbox", "done"), c.device("ben", "inbox", "done")
    target = "inbox/done" if CONTROL else "done"
    ana.dash("mkdir inbox/done")
    put(f"{ana.mount}/inbox/job.txt", "the job\n")
    settle(ana, ben)
    ben.vouch("pause", check=False)
    ana.dash(f"mv inbox/job.txt {target}/")
    settle(ana)
    ben.dash(f"mv inbox/job.txt {target}/; sleep 1; cat {target}/job.txt; echo paid >> {target}/job.txt")
    ben.vouch("resume", check=False)
    settle(ben, ana)
    got = ana.tree(target)
    return got == {"job.txt": "the job\npaid\n"}, f"{target} has {got}"


play(story)
