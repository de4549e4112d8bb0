#!/usr/bin/env python3
"""A SQLite database in WAL mode, whose program stays open, is `synced` and its device "up to date", though its commits are on no server.

CONTROL=1 uses SQLite's default journal, and the same commits make it `open`.
"""
import time

from harness import CONTROL, expect, given, need, play_on_demo, run
from studio import Terminal


def test(demo, ana, ben):
    need("sqlite3")
    run("sqlite3", ana / "shots.db", f"pragma journal_mode={'delete' if CONTROL else 'wal'}; create table notes(text)")
    demo.settle()
    tracker = Terminal(demo, ana.shared)
    tracker("sqlite3 -cmd \".prompt '<<0>>'\" shots.db")
    for note in range(50):
        tracker(f"insert into notes values('note {note}');")
    time.sleep(5)
    waited = ana.vouch("wait", check=False)
    ben.wait()
    state, folder = (ana.vouch("status", path).stdout.split()[-1] for path in (ana / "shots.db", ana.shared))
    status, headline = ana.status(), ana.vouch("status").stdout.splitlines()[0]
    here, there = (int(run("sqlite3", device / "shots.db", "select count(*) from notes").stdout) for device in (ana, ben))
    given(here == 50, "the commits were not made")
    expect(there == here or state != "synced",
           f"Ana has {here} commits and Ben {there}, yet the file is {state!r}, its folder {folder!r}, and status says {headline!r} with open={status['open']}, "
           f"pending={status['pending']} and problems={status['problems']}; wait exited {waited.returncode} and said {waited.stderr!r}")
    return f"the database is {state!r}, and Ben has {there} of {here} commits"


play_on_demo(test)
