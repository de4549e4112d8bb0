#!/usr/bin/env python3
"""During the outage, a device edits a recent file of a colleague, which it keeps on demand. After the restore it connects first.
Its fsynced save is given up at once, as a fragment that cannot be restored, though the colleague sends the rest seconds later.

CONTROL=1 has the colleague connect first.
"""
import os
import subprocess

from harness import CONTROL, Cluster, brief, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    c.back_up()
    base, edit = os.urandom(9 << 20), os.urandom(4096)
    put(f"{ana.shared}/cut.raw", base)
    settle(ana, ben)
    given(ben.vouch("evict", "shared", check=False).returncode == 0, "evict failed")
    ana.vouch("pause", check=False), ben.vouch("pause", check=False)
    subprocess.run(["dd", f"of={ben.shared}/cut.raw", "bs=4096", "conv=notrunc,fsync", "status=none"], input=edit, check=True)
    c.successor().load().open()
    for device in (ana, ben) if CONTROL else (ben, ana):
        device.vouch("resume", check=False)
        device.in_sync(10)
    settle(ben, ana)
    items = [(q["reason"], ben.vouch("quarantine", "restore", q["id"], check=False).stderr.strip()) for q in ben.quarantine()]
    settle(ben, ana)
    if brief(edit + base[4096:]) in ana.tree().values():
        return True, "the edited file is in the folder"
    return False, f"the base is back ({brief(base) in ana.tree().values()}), but the save is in no file. ben's quarantine (why, `restore` says): {items}"


play(story)
