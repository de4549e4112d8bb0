#!/usr/bin/env python3
"""A program has a database open. A colleague saves it, so the program keeps its revision as "(still open)". An administrator
purges the file. The program commits a row, and closes it. No fault.

Once it is closed, the device must have dropped the file with its unsent edits.
CONTROL=1: the colleague does not save it first.
"""
import subprocess
import sys

from harness import CONTROL, Wrong, expect, play_on_demo, run, until

SECRET = b"SALARY-OF-THE-DIRECTOR"
SQL = "import sqlite3,sys; c=sqlite3.connect(sys.argv[1]); c.executescript(sys.argv[2]); print(flush=True); c.executescript(sys.stdin.read()); c.close()"


def test(demo, dev1, dev2):
    def sql(path, script):
        run(sys.executable, "-c", SQL, path, script, input="")

    def having(device):
        for d in dev2, dev1, dev2:
            d.vouch("wait", check=False)
        return [name for name, data in device.files().items() if SECRET in data]

    sql(dev1 / "pay.db", f"create table t(a); insert into t values('{SECRET.decode()}')")
    demo.settle()
    program = demo.start(sys.executable, "-c", SQL, dev2 / "pay.db", "select * from t", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    program.stdout.readline()
    if not CONTROL:
        sql(dev1 / "pay.db", "insert into t values('theirs')")
    demo.settle()
    demo.admin("purge", "shared/pay.db", "--yes")
    demo.settle()
    program.communicate(b"insert into t values('mine')", timeout=30)
    if not until(lambda: not having(dev2), 10):
        left, says = having(dev2), dev2.says()
        sql(dev2 / left[0], "insert into t values('later')")
        raise Wrong(f"10 s after its program ended, dev2 has the purged rows in {left}, and says {says}. After one more commit there, dev1 has them in {having(dev1)}")
    expect(not having(dev1), "the purged rows came back to dev1")
    return "the purged rows are on neither device"


play_on_demo(test)
