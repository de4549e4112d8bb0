#!/usr/bin/env python3
"""A program has a SQLite database open in WAL mode, with no transaction under way. The client is restarted as for an upgrade,
by SIGHUP. CONTROL=1: no restart."""
import signal

from harness import CONTROL, given, play, python, small

PROGRAM = """import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None); db.execute('pragma journal_mode=wal'); db.execute('create table t(x)'); print('open'); input()
try: db.execute('insert into t values (1)'); print('succeeded')
except Exception as e: print('gave', e)"""


def story(w):
    ana = small(w).device("ana")
    p = python(w, PROGRAM, f"{ana.shared}/shots.db")
    given(p.hear() == "open", "no database")
    if not CONTROL:
        ana.stop(signal.SIGHUP), ana.start()
    said = p.go() or "killed the program"
    return said == "succeeded", "the next insert " + said


play(story)
