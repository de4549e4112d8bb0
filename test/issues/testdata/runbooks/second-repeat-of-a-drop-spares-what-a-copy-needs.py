#!/usr/bin/env python3
"""Ben copies a file, or its first block, and evicts that. Ana deletes the original, and its history is dropped. After a restore she deletes it again,
and the order is repeated before Ben is back. His copy needs the original's blocks."""
import os

from harness import Cluster, brief, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    copies = {"whole": 5 << 20, "part": 4 << 20}
    old = {folder: os.urandom(5 << 20) for folder in copies}
    for folder in copies:
        c.must("folder", "create", folder)
    ana, ben = c.device("ana", *copies), c.device("ben", *copies)
    for folder in copies:
        put(f"{ana.mount}/{folder}/old.bin", old[folder])
    settle(ana, ben)
    c.back_up()
    for folder, size in copies.items():
        put(f"{ben.mount}/{folder}/copy.bin", old[folder][:size])
        settle(ben, ana)
        given(ben.vouch("evict", f"{ben.mount}/{folder}", check=False).returncode == 0, "evict failed")
        ana.dash(f"rm {folder}/old.bin")
        settle(ana, ben)
        c.must("folder", "drop-history", folder, "--yes")
    ben.vouch("pause", check=False)
    new = c.successor().load().open()
    settle(ana)
    new.must("decisions", "repeat", w.backups)
    ben.vouch("resume", check=False)
    settle(ben, ana)
    lost = [folder for folder, size in copies.items() if ana.tree(folder) != {"copy.bin": brief(old[folder][:size])}]
    return not lost, f"the copies that are lost: {lost}"


play(story)
