#!/usr/bin/env python3
"""A client of the fifth release moves a file to another folder after the backup, and the first folder is emptied. The restore empties it again and
drops its history, which destroys the backup's only copy without a word. The mover is lost with the cluster.
Needs $VOUCH_V5. CONTROL=1: the mover is upgraded."""
import os

from harness import CONTROL, VOUCH, given, play, put, settle, small

OLD = os.environ.get("VOUCH_V5")


def story(w):
    given(OLD, "set VOUCH_V5")
    c = small(w, "scratch")
    ana = c.device("ana", "shared", "scratch", binary=VOUCH if CONTROL else OLD)
    put(f"{ana.mount}/scratch/final.exr", os.urandom(1 << 20)), settle(ana)
    c.back_up()
    ana.dash("mv scratch/final.exr shared/"), settle(ana), ana.stop()
    c.must("folder", "empty", "scratch", "--yes")
    new = c.successor().load().open()
    ben = new.device("ben", "shared", "scratch")
    kept = ben.history("shared/final.exr") + ben.history("scratch/final.exr")
    return bool(kept), f"after the restore the two folders have {len(kept)} revisions of the file"


play(story)
