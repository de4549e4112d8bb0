#!/usr/bin/env python3
"""A purge in one folder destroys what a device had quarantined from another folder, which used to have that name.

Ana's interrupted edit of film/notes.txt is in her quarantine. The folder is renamed film-2026, and a new one is called film. Purging the
new film/notes.txt, an unrelated file, deletes her item without a word. CONTROL=1 gives the new folder another name."""
from harness import CONTROL, Cluster, dash, eventually, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "film")
    ana = c.device("ana", "film")
    put(f"{ana.mount}/film/notes.txt", "notes\n")
    settle(ana)
    dash("exec 3>>film/notes.txt; echo the only copy of an afternoon >&3; kill -9 $$", ana.mount, check=False)
    given(eventually(lambda: ana.vouch("discard", f"{ana.mount}/film/notes.txt", check=False) and ana.quarantine(), 15, 0.5), "nothing was quarantined")
    other = "film-2027" if CONTROL else "film"
    c.must("folder", "rename", "film", "film-2026")
    c.must("folder", "create", other)
    c.must("member", "add", other, "ana")
    ben = c.device("ben", other)
    put(f"{ben.mount}/{other}/notes.txt", "a password")
    settle(ben, ana)
    given(len(ana.quarantine()) == 1, "the item went before the purge")
    c.must("purge", other + "/notes.txt", "--yes")
    settle(ana)
    kept = any("afternoon" in open(q["file"]).read() for q in ana.quarantine())
    return kept, "the other folder's item is kept" if kept else "the purge deleted the quarantined work from film-2026, another folder"


play(story)
