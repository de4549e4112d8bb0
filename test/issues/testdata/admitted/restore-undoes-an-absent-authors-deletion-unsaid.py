#!/usr/bin/env python3
"""After the backup Ana deletes one file and moves another, and leaves. Ben has seen both. The cluster is restored, and Ben connects.

Her changes must stand, or Ben's `status` must name the files that went back. CONTROL=1: Ana connects too.
"""
import time

from harness import CONTROL, Cluster, dash, given, play, put, tree


def story(w):
    old = Cluster(w, "old", blocks=4).start()
    old.must("folder", "create", "shared")
    ana, ben = old.device("ana"), old.device("ben")
    put(f"{ben.shared}/withdrawn.txt", "wrong figures"), put(f"{ben.shared}/draft.txt", "text")
    given(ben.in_sync() and ana.in_sync(), "first sync")
    old.must("backup", w.backups)
    authority = old.keep_authority()
    dash("rm withdrawn.txt; mv draft.txt final.txt", ana.shared, check=False)
    given(ana.in_sync() and ben.in_sync() and list(tree(ben.shared)) == ["final.txt"], "second sync")
    ana.stop(), ben.stop(), old.lose()
    new = Cluster(w, "new", backup=w.backups, authority=authority, blocks=4).load().open()
    for device in (ben, ana) if CONTROL else (ben,):
        given(device.start().in_sync(), "no sync after the restore")
    time.sleep(5), ben.in_sync()
    have, problems = sorted(tree(ben.shared)), ben.status()["problems"]
    is_told = "withdrawn" in str(problems) and ("draft" in str(problems) or "final" in str(problems))
    return have == ["final.txt"] or is_told, f"ben has {have}; his status: {problems}; cluster status exits {new.admin('cluster', 'status', check=False).returncode}"


play(story)
