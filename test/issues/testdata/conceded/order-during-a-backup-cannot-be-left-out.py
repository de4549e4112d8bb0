#!/usr/bin/env python3
"""A mistaken `folder empty` falls while a backup runs, after that folder's shard was copied. The backup has the files, and `restore init`
advises --except. `restore load --except` refuses, and the load without it empties the folder again.
The backup is paused with SIGSTOP to stand for a long one. CONTROL=1: the order comes just after the backup."""
import glob
import os
import signal

from harness import CONTROL, Other, eventually, given, play, put, say, settle, small


def story(w):
    c = small(w, "big", shards=2)
    ana = c.device("ana", "shared", "big")
    put(f"{ana.shared}/work.txt", "a year of work")
    put(f"{ana.mount}/big/plate.raw", os.urandom(120 << 20))
    settle(ana)
    ana.stop()
    backup = Other(w, *c.argv("backup", w.backups))
    given(eventually(lambda: any(b"a year of work" in open(p, "rb").read(1 << 16) for p in glob.glob(f"{w.backups}/groups/*/packs/*")), 30, 0.002), "no backup")
    if not CONTROL:
        backup.send(signal.SIGSTOP)
        given(not os.path.exists(f"{w.backups}/groups/0"), "the backup was too quick")
        c.must("folder", "empty", "shared", "--yes")
        backup.send(signal.SIGCONT)
    given(backup.proc.wait(60) == 0, "backup: " + backup.proc.stdout.read())
    if CONTROL:
        c.must("folder", "empty", "shared", "--yes")
    c.authority = c.keep_authority()
    order = c.orders()[0]["order"]
    new = c.successor().start("meta", "block", wait=False)
    r = new.admin("restore", "load", w.backups, "--except", order, check=False)
    say("restore load --except:", r.returncode, r.stderr.strip())
    if r.returncode:
        say("restore open:", new.admin("restore", "open", new.dir, "--none-revoked", check=False).stderr.strip())
        say("restore load:", new.admin("restore", "load", w.backups, check=False).stderr.splitlines()[0])
    tree = new.open().device("ben").tree()
    return r.returncode == 0 and tree.get("work.txt") == "a year of work", f"load --except exits {r.returncode}, and the restored folder has {tree}"


play(story)
