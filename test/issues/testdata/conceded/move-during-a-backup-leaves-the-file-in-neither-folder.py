#!/usr/bin/env python3
"""A file that was acknowledged long before is moved to another folder while a backup runs, which has copied the second folder's shard and not yet
the first's. The backup has the deletion without the copy. A later drop-history of the first folder is then repeated by the restore, which
destroys the backup's only revision of the file without a word. The mover's laptop is lost with the cluster, or with HOW=evict
has evicted the file. The backup is paused with SIGSTOP to stand for a long one. CONTROL=1: the move comes just after the backup."""
import glob
import os
import signal

from harness import CONTROL, Other, eventually, given, play, put, read, say, settle, small, words

HOW = os.environ.get("HOW")


def story(w):
    c = small(w, *[f"other{i}" for i in range(14)], "scratch", shards=16)  # Folders take the shards in turn.
    ana, data = c.device("ana", "shared", "scratch"), os.urandom(1 << 20)
    put(f"{ana.shared}/first.txt", "the first shard"), put(f"{ana.mount}/scratch/final.exr", data), settle(ana)
    move = lambda: (ana.dash("mv scratch/final.exr shared/"), settle(ana))
    backup = Other(w, *c.argv("backup", w.backups))
    given(eventually(lambda: any(b"the first shard" in open(p, "rb").read(1 << 16) for p in glob.glob(f"{w.backups}/groups/1/packs/*")), 30, 0.001), "no backup")
    if not CONTROL:
        backup.send(signal.SIGSTOP)
        given(not os.path.exists(f"{w.backups}/groups/16"), "the backup was too quick")
        move()
        backup.send(signal.SIGCONT)
    given(backup.proc.wait(60) == 0, "backup: " + backup.proc.stdout.read())
    if CONTROL:
        move()
    c.must("folder", "drop-history", "scratch", "--yes")
    given(read(f"{ana.shared}/final.exr") == data, "the file was not moved")
    ana.vouch("evict", f"{ana.shared}/final.exr").stdout if HOW == "evict" else ana.stop()
    c.authority = c.keep_authority()
    new = c.successor().load().open()
    say("restore load:", new.loaded.split("These backups")[0].strip())
    if HOW == "evict":
        settle(ana), say(words(ana))
    ben = new.device("ben", "shared", "scratch")
    found = [p for p in ("shared/final.exr", "scratch/final.exr") if read(f"{ben.mount}/{p}") == data]
    return bool(found), f"after the restore the file is at {found}, and the two folders have {len(ben.history('shared/final.exr') + ben.history('scratch/final.exr'))} revisions of it"


play(story)
