#!/usr/bin/env python3
"""`cp` of a SQLite database that has a hot journal is held, "if its program has the original open, as cp does" (syncing.md#databases).

Not if cp runs in another mount namespace: a container, a Flatpak or snap, or a service with PrivateTmp=. Even with the very same paths,
the half-changed database reaches everyone with no mark. CONTROL=1 runs the same cp outside.
"""
import os
import sqlite3
import sys
import time

from harness import CONTROL, expect, given, need, play_on_demo, run

WRITER = """
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("create table account(id integer primary key, balance, note)")
db.execute("begin")
db.executemany("insert into account values (?, 100, ?)", [(i, "x" * 1000) for i in range(40000)])
db.execute("commit")
db.execute("pragma cache_size=10")
db.execute("begin")
db.execute("update account set balance = balance - 50 where id < 20000")
os.kill(os.getpid(), 9)  # Before the other half is paid.
"""


def test(demo, node, colleague):
    need("bwrap")
    source = demo.plain / "books.db"
    run(sys.executable, "-c", WRITER, source, check=False)
    given(os.path.getsize(f"{source}-journal") > 0, "no journal was left")
    run(*([] if CONTROL else ["bwrap", "--dev-bind", "/", "/"]), "cp", source, node / "books.db")
    time.sleep(3)
    node.vouch("wait", check=False)
    colleague.wait()
    if not (colleague / "books.db").exists():
        return f"it stayed on its device: {node.says()}"[:300]
    run("cp", colleague / "books.db", demo.plain / "theirs.db")
    total = sqlite3.connect(demo.plain / "theirs.db").execute("select sum(balance) from account").fetchone()[0]
    expect(total == 4_000_000, f"the colleague has half a transaction (the accounts add up to {total}, not 4000000); status says {node.says()} and {colleague.says()}")
    return "the colleague has a whole database"


play_on_demo(test)
