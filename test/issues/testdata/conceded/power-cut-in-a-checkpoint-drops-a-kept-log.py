#!/usr/bin/env python3
"""SQLite keeps its log between runs (persist_wal). 100 rows are committed with fsync. The power fails in the checkpoint, and
tears the database's unsynced pages. On a disk, the log mends that. CONTROL=1: the first run deleted its log."""
import os
import subprocess
import time

from harness import CONTROL, Other, eventually, given, holding, play, run, say, settle, small, words


def story(w):
    ana = small(w).device("ana")
    db, calls, keep = f"{ana.shared}/shots.db", f"{w.root}/calls", f".filectrl persist_wal {int(not CONTROL)}"
    run("sqlite3", db, keep, "pragma journal_mode=wal; create table t(x); create table filler(x); insert into filler values (randomblob(2000000))", "pragma wal_checkpoint(restart)", "insert into filler values (1)")
    settle(ana)
    second = Other(w, "strace", "-f", "-qq", "-o", calls, "-P", db, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=15s", "sqlite3", db, keep, "pragma synchronous=full",
                   "insert into t values ('A-NEW-ROW-OF-THE-TABLE');" * 100, "pragma wal_checkpoint")
    given(eventually(lambda: "sync(" in open(calls).read(), 60), "no checkpoint")
    time.sleep(3)
    memory = ana.shared_memory()
    ana.kill(), os.kill(int(open(calls).read().split()[0]), 9), second.kill()
    for name in memory:  # Memory is lost too.
        run("rm", "-rf", name, name + ".views")
    is_table = lambda page: page[:1] == b"\x0d" and page.count(b"A-NEW-ROW") == 100  # Not the log, which was synced.
    torn = [p for p in holding(ana.state, "A-NEW-ROW") if is_table(open(p, "rb").read()[4096:8192])]
    given(len(torn) == 1, "the checkpoint's pages were not found")
    for p in torn:
        with open(p, "r+b") as f:
            os.pwrite(f.fileno(), bytes(512), f.read().find(b"A-NEW-ROW") & ~511)
    ana.start().in_sync(20)
    say(torn, words(ana))
    r = subprocess.run(["sqlite3", db, "select count(*) from t"], capture_output=True, text=True)
    return r.stdout.strip() == "100", f"the database has {(r.stdout + r.stderr).strip()} of 100 committed rows"


play(story)
