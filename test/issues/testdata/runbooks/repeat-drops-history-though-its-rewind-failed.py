#!/usr/bin/env python3
"""A repeated drop-history destroys the good revision that a repeated rewind could not bring back.

A device spoils a file. An administrator rewinds that, and then drops the history. Every server goes back to between the harm and the rewind.
Ana locks the file to look at it, so the repeated rewind leaves it, and the repeated drop then takes the only good revision.
CONTROL=1 leaves out the lock."""
import os

from harness import CONTROL, Cluster, Console, brief, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, sick = c.device("ana"), c.device("sick")
    good = os.urandom(3 << 20)
    put(f"{ana.shared}/film.bin", good)
    settle(ana, sick)
    before = moment()
    sick.dash("cat shared/film.bin >/dev/null; head -c 1000000 /dev/urandom > shared/film.bin")
    settle(sick, ana)
    given(list(ana.tree()) == ["film.bin"], "a conflict copy")
    c.snapshot()
    console = Console(c)
    given(console.rewind("shared", before, "sick"), "nothing to rewind")
    console.stop()
    c.must("folder", "drop-history", "shared", "--yes")
    settle(ana, sick)
    given(ana.tree() == {"film.bin": brief(good)}, "the rewind failed")
    for d in (ana, sick):
        given(d.vouch("evict", f"{d.shared}/film.bin", check=False).returncode == 0, "evict")
    c.roll_back()
    settle(ana, sick)
    if not CONTROL:
        given(ana.vouch("lock", f"{ana.shared}/film.bin", check=False).returncode == 0, "lock")
    r = c.admin("decisions", "repeat", check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    settle(ana, sick)
    say(ana.vouch("log", ana.shared, check=False).stdout, [q["path"] for d in (ana, sick) for q in d.quarantine()])
    kept = any(r.get("size") == len(good) for r in ana.history("shared/film.bin"))
    return kept, "the good revision is kept" if kept else "the good revision, which was current before the rollback, is in no history or quarantine"


play(story)
