#!/usr/bin/env python3
"""The client starts on an xfs disk that another program has filled. `vouch evict` would make room. CONTROL=1: it is ext4."""
import os

from harness import CONTROL, eventually, fill, given, on_disk, play, put, say, settle, small


def story(w):
    ana = on_disk(small(w), "ana", 320, "ext4" if CONTROL else "xfs")
    put(f"{ana.shared}/plate.raw", os.urandom(20 << 20)), settle(ana), ana.stop()
    fill(ana.disk)
    ana.spawn("device", "--state", ana.state)
    given(eventually(lambda: os.path.exists(ana.shared), 30), "the client did not start: " + ana.tail())
    right = eventually(lambda: ana.vouch("status", check=False).returncode == 0, 30, 1)
    say(ana.tail(3))
    return right, "the client answers" if right else "the client runs, but status fails, and evict says: " + ana.vouch("evict", f"{ana.shared}/plate.raw", check=False).stderr.strip()


play(story)
