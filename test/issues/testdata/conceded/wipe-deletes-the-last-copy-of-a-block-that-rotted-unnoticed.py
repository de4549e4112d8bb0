#!/usr/bin/env python3
"""A wipe "keeps whatever may be nowhere else". Every server's copy of a block has rotted, and nothing has read it since.

CONTROL=1: a backup reads it before the wipe.
"""
import os

from harness import CONTROL, eventually, given, holding, play, put, rot, settle, small, wipe


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(f"{ana.shared}/shot.bin", b"TODAYS-WORK" + os.urandom(300_000))
    settle(ana)
    given(eventually(lambda: c.admin("fsck", check=False).returncode == 0, 20), "it lacks copies")
    ana.stop()
    for s in c.servers.values():
        if "gateway" in s.name:  # Its cache would mend the block.
            s.stop()
            given(s.start().ready(), "the gateway is not ready")
    given(rot(c.dir, b"TODAYS-WORK") >= 3, "too few copies rotted")
    if CONTROL:
        c.admin("backup", w.backups, check=False)
    report = wipe(c, ana)
    given(c.admin("fsck", check=False).returncode, "the servers have the block")
    kept = holding(ana.state, "TODAYS-WORK")
    return bool(kept), f"no server has the save, and {len(kept)} files on the laptop do. The wipe said: {report}"


play(story)
