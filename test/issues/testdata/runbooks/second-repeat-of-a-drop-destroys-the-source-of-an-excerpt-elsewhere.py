#!/usr/bin/env python3
"""After a backup, ben copies most of a file to another folder, and evicts that. Ana deletes the original, and its history is dropped. A restore loses his copy,
so the original is all that is left of it, and its history should be kept. CONTROL=1: he copies the whole file."""
import os

from harness import CONTROL, Cluster, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    for folder in ("shared", "other"):
        c.must("folder", "create", folder)
    ana, ben = c.device("ana"), c.device("ben", "shared", "other")
    put(f"{ana.shared}/take.bin", os.urandom(9 << 20))
    settle(ana, ben)
    c.back_up()
    ben.dash(f"head -c {9 if CONTROL else 8}M shared/take.bin > other/cut.bin")
    settle(ben)
    given(ben.vouch("evict", f"{ben.mount}/other", check=False).returncode == 0, "evict failed")
    ana.dash("rm shared/take.bin")
    settle(ana, ben)
    c.must("folder", "drop-history", "shared", "--yes")
    new = c.successor().load().open()
    settle(ana, ben)
    new.must("decisions", "repeat", w.backups)
    settle(ben, ana)
    copy, history = ben.tree("other"), ana.history("shared")
    return bool(copy or history), f"the other folder has {copy}, and the original's history {len(history)} revisions"


play(story)
