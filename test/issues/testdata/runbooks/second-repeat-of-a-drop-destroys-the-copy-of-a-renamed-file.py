#!/usr/bin/env python3
"""After a backup, ana renames a file. Ben copies it and evicts his copy. Ana deletes the original, and its history is dropped. After a restore she deletes it
again, and `decisions repeat` is run, as the restore asks, before ben is back. His acknowledged copy needs the original's blocks.
CONTROL=1: the file is not renamed."""
import os

from harness import CONTROL, Cluster, brief, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    data, name = os.urandom(5 << 20), "take.bin" if CONTROL else "final.bin"
    put(f"{ana.shared}/take.bin", data)
    settle(ana, ben)
    c.back_up()
    if not CONTROL:
        ana.dash("mv shared/take.bin shared/final.bin")
        settle(ana, ben)
    ben.dash(f"cp shared/{name} shared/copy.bin")
    settle(ben, ana)
    given(ben.vouch("evict", ben.shared, check=False).returncode == 0, "evict failed")
    given(ana.vouch("evict", ana.shared, check=False).returncode == 0, "evict failed")
    ana.dash(f"rm shared/{name}")
    settle(ana, ben)
    c.must("folder", "drop-history", "shared", "--yes")
    ben.vouch("pause", check=False)
    new = c.successor().load().open()
    settle(ana)
    new.must("decisions", "repeat", w.backups)
    ben.vouch("resume", check=False)
    settle(ben, ana)
    got = ana.tree()
    return got == {"copy.bin": brief(data)}, f"the folder has {got}, its history {len(ana.history('shared'))} revisions, and the quarantines {len(ana.quarantine() + ben.quarantine())} items"


play(story)
