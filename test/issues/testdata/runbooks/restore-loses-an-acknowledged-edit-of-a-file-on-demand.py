#!/usr/bin/env python3
"""After a backup, ana edits a file, and then ben, who keeps it on demand, appends to it. Both are acknowledged. After a restore neither is sent again,
though both devices connect and each still has the bytes of its own edit. The whole file is only in ana's quarantine.

CONTROL=1 takes the backup after the edit by ana.
"""
import os
import subprocess

from harness import CONTROL, Cluster, brief, given, play, settle


def story(w):
    def dd(device, data, *flags):
        subprocess.run(["dd", f"of={device.shared}/cut.raw", "conv=notrunc,fsync", "status=none", *flags], input=data, check=True)
        settle(ana, ben)

    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    base, edit = os.urandom(9 << 20), b"ben's work\n"
    whole = brief(b"ana" + base[3:] + edit)
    dd(ana, base)
    given(ben.vouch("evict", "shared", check=False).returncode == 0, "evict failed")
    c.back_up()
    dd(ana, b"ana")
    if CONTROL:
        c.back_up()
    dd(ben, edit, "oflag=append")
    given(ana.tree() == {"cut.raw": whole}, "the edit did not arrive")
    ben.vouch("pause", check=False)
    c.successor().load().open()
    settle(ana)
    ben.vouch("resume", check=False)
    settle(ben, ana)
    if whole in ana.tree().values():
        return True, "the edit was sent again"
    items = [(edit in open(q["file"], "rb").read(), q["reason"], ben.vouch("quarantine", "restore", q["id"], check=False).stderr.strip()) for q in ben.quarantine()]
    return False, f"the folder has neither edit: {ana.tree() == {'cut.raw': brief(base)}}. ana has {len(ana.quarantine())} in quarantine; ben's (has the bytes, why, `restore` says): {items}"


play(story)
