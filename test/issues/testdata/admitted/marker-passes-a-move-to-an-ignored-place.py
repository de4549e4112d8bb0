#!/usr/bin/env python3
"""A colleague changes data and then writes DONE. Whoever sees DONE must get the new data or an error, never the old. CONTROL=1: no trigger."""
import time

from harness import CONTROL, given, until
from routes import RIGHT, SILENT, main, route


def beside(has_marker, is_old, what):
    return (SILENT, f"DONE shows, and {what}") if has_marker and is_old else (RIGHT, "DONE shows with its data" if has_marker else "DONE does not show")


@route("the reader goes offline in mid-download", counts=False)
def _(s):
    s.share("echo old >data")
    if not CONTROL:
        s.a.vouch("limit", "--download", "1MB")
    s.B("head -c 40M /dev/urandom >data; echo ok >DONE; $VOUCH wait || [ $? = 3 ]")
    given(until(lambda: s.read("DONE", s.a), 60), "DONE did not come")
    if CONTROL:
        s.read("data", s.a)
    else:
        s.a.pause()
    time.sleep(5)
    return beside(s.read("DONE", s.a), s.read("data", s.a) == b"old\n", f"data reads as its old revision with no error. status: {s.a.says()}")


@route("the deletion is a move to an ignored place, of a file on demand")
def _(s):
    s.share("echo /scratch/ >.vouchignore; mkdir scratch; head -c 20M /dev/urandom >bad-take")
    if not CONTROL:
        s.share("$VOUCH evict bad-take; $VOUCH limit --download 100KB")
    s.A("mv bad-take scratch/; echo ok >DONE")
    has_marker = until(lambda: s.read("DONE"), 15)
    time.sleep(3)
    return beside(has_marker, "bad-take" in s.names(), "the file that was removed before it is still there")


@route("the reader has the database open, and connects anew", counts=False)
def _(s):
    s.B("sqlite3 db 'create table t(n); insert into t values (1)'; sleep 2"), s.sync()
    reader = s.editor()
    reader("import sqlite3; first = sqlite3.connect(D + 'db'); first.execute('select * from t').fetchall()" + "; first.close()" * CONTROL)
    s.B("sqlite3 db 'update t set n = 2'; echo ok >DONE"), s.rest()
    return beside(reader("answer = os.path.exists(D + 'DONE')") == "True",
                  reader("answer = sqlite3.connect(D + 'db').execute('select n from t').fetchone()[0]") == "1", "a new connection reads the old rows")


@route("a directory that the reader has cached is swapped, 60 times", counts=False)
def _(s):
    s.B("mkdir d; echo 0 >d/data"), s.sync()
    reader = s.editor()
    s.start("sleep 1; for i in {1..60}; do mkdir next; echo $i >next/data; mv d old$i; mv next d; echo ok >DONE$i; sleep .3; done", s.b)
    stale = reader("""answer = 0
def data():
    try: return int(read(D + 'd/data'))
    except (OSError, ValueError): return 99
for i in range(1, 61):
    while not os.path.exists(f'{D}DONE{i}'): data()
    answer += data() < i""")
    return beside(True, int(stale), f"the old directory answered {stale} times")


main("a marker showed ahead of what was done before it")
