#!/usr/bin/env python3
"""A purged file's bytes stay in the directory of backups after every backup from before the purge has been dropped.

`backups drop` rewrites a pack only if a tenth of it is spare, and no command erases the rest. CONTROL=1 purges before the first backup."""
import os

from harness import CONTROL, Cluster, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, secret = c.device("ana"), os.urandom(3000)
    put(f"{ana.shared}/key.bin", secret)
    put(f"{ana.shared}/film.bin", os.urandom(3 << 20))
    settle(ana)
    if not CONTROL:
        c.back_up()
    c.must("purge", "shared/key.bin", "--yes")
    c.must("gc")
    c.back_up()
    say(c.must("backups", "drop", w.backups, "--keep", "1"))
    paths = [os.path.join(d, name) for d, _, names in os.walk(w.backups) for name in names]
    left = [os.path.relpath(p, w.backups) for p in paths if secret in open(p, "rb").read()]
    return not left, f"only a backup from after the purge is left, and the bytes are in {left}" if left else "the bytes are gone"


play(story)
