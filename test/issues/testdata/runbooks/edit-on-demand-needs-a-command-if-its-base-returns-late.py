#!/usr/bin/env python3
"""After a backup, ana edits a file, and ben appends to it on demand. After a restore he connects, and she, who alone has her block, only once he is done."""
import os

from harness import Cluster, brief, eventually, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    old = os.urandom(9 << 20)
    whole = {"cut": brief(b"ana" + old[3:] + b"ben")}
    put(f"{ana.shared}/cut", old)
    settle(ana, ben)
    given(ben.vouch("evict", "shared", check=False).returncode == 0, "evict failed")
    c.back_up()
    ana.dash("printf ana | dd of=shared/cut conv=notrunc status=none")
    settle(ana, ben)
    ben.dash("printf ben >>shared/cut")
    settle(ben, ana)
    ana.vouch("pause", check=False)
    c.successor().load().open()
    settle(ben)
    ana.vouch("resume", check=False)
    settle(ana, ben)
    if eventually(lambda: ana.tree() == whole, 60):
        return True, "the edit was sent again"
    said = ben.vouch("quarantine", "restore", ben.quarantine()[0]["id"], check=False).stderr
    settle(ben, ana)
    return False, "it came back only with `quarantine restore`" if ana.tree() == whole else f"it is lost: {said}"


play(story)
