#!/usr/bin/env python3
"""A SQLite database is copied in ahead of its hot journal or log. It must stay back or be marked. CONTROL=1: it was closed properly, and has none."""
import sqlite3

from harness import CONTROL, given
from routes import RIGHT, main, route

MAKE = """import os, sqlite3, sys
os.chdir(os.environ["OUT"]); db = sqlite3.connect("db", isolation_level=None)
db.executescript(f"pragma journal_mode={sys.argv[1]}; pragma cache_size=5; pragma wal_autocheckpoint=0; create table t(n, pad); create index i on t(n); begin;"
                 + "insert into t values (1, randomblob(900));" * 500 + "commit; pragma wal_checkpoint(truncate); begin; update t set n = 2;")
if sys.argv[1] == "wal" or os.environ["FAIL"] == "0": db.execute("commit")
if os.environ["FAIL"] == "0": db.close()
os._exit(0)
"""


def copied(s, mode, command):
    s.tool("make-db", MAKE)
    s.A(f"make-db {mode}; cd $OUT; tar cf all.tar db*")
    given(CONTROL or len(list(s.out.glob("db-*"))), "SQLite left no journal")
    s.env["FIRST"] = str((s.out / "db").stat().st_size + 512)
    s.A(command, check=False), s.rest()
    if CONTROL or s.read("db") is None:
        return s.half("db", None)
    (s.out / "theirs").write_bytes(s.read("db"))
    try:
        rows = sqlite3.connect(s.out / "theirs").execute("select n, count(*) from t not indexed group by n").fetchall()
    except sqlite3.DatabaseError as error:
        rows = error
    if rows == [(2 if mode == "wal" else 1, 500)]:
        return RIGHT, "it arrived recovered"
    return s.arrival("db", f"the colleague's copy gives {rows}")


STALLS = "{ head -c $FIRST $OUT/all.tar; sleep 12; tail -c +$((FIRST + 1)) $OUT/all.tar; } | tar xb 1"
route("tar stalls for 12 s before the -journal")(lambda s: copied(s, "delete", STALLS))
route("tar stalls for 12 s before the -wal")(lambda s: copied(s, "wal", STALLS))
route("rsync brings the -wal 12 s later", needs=["rsync"])(lambda s: copied(s, "wal", "rsync $OUT/db .; sleep 12; rsync $OUT/db-wal ."))
route("tar is cut off before the -journal")(lambda s: copied(s, "delete", "head -c $((FIRST + FAIL * 100 + (1 - FAIL) * 99999)) $OUT/all.tar | tar x"))
route("tar is cut off within the -journal")(lambda s: copied(s, "delete", "head -c $((FIRST + 20000)) $OUT/all.tar | tar x"))
main("a database reached the colleague without its journal, and with no mark")
