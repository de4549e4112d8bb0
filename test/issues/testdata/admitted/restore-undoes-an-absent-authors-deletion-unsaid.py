#!/usr/bin/env python3
"""After the backup Ana deletes one file and moves another, and leaves. Ben has seen both. The cluster is restored, and Ben connects.

Her changes must stand, or Ben's `status` must name the files that went back. CONTROL=1: Ana connects too.
"""
from oplib import CONTROL, Cluster, main, need, put, sh, time, tree


def story(w):
    old = Cluster(w, "old").start()
    old.must("folder", "create", "shared")
    ana, ben = old.device("ana"), old.device("ben")
    put(ben.shared + "/withdrawn.txt", "wrong figures"), put(ben.shared + "/draft.txt", "text")
    need(ben.wait() and ana.wait(), "first sync")
    old.must("backup", w.backups)
    authority = old.keep_authority()
    sh("rm withdrawn.txt; mv draft.txt final.txt", ana.shared)
    need(ana.wait() and ben.wait() and list(tree(ben.shared)) == ["final.txt"], "second sync")
    ana.stop(), ben.stop(), old.lose()
    new = Cluster(w, "new", backup=w.backups, authority=authority).load().open()
    for device in (ben, ana) if CONTROL else (ben,):
        need(device.start().wait(), "no sync after the restore")
    time.sleep(5), ben.wait()
    have, problems = sorted(tree(ben.shared)), ben.status()["problems"]
    is_told = "withdrawn" in str(problems) and ("draft" in str(problems) or "final" in str(problems))
    return have == ["final.txt"] or is_told, f"ben has {have}; his status: {problems}; cluster status exits {new.admin('cluster', 'status').returncode}"


main(story)
