#!/usr/bin/env python3
"""A database is made in the folder and syncs whole. Another database's log is copied beside it, and discarded.
The whole revision must have no mark. CONTROL=1: no log is copied."""
import subprocess
import sys
import time

from harness import CONTROL, play_on_demo

OTHER = "import os, sqlite3; d = sqlite3.connect('other.db', isolation_level=None); d.execute('pragma journal_mode=wal'); d.execute('create table z(x)'); os._exit(0)"


def story(demo, a, b):
    path = f"{a.shared}/shots.db"
    subprocess.run(["sqlite3", path, "pragma journal_mode=wal; create table t(x)"], check=True, capture_output=True)
    subprocess.run([sys.executable, "-c", OTHER], cwd=demo.root, check=True)
    a.wait()
    if not CONTROL:
        subprocess.run(["cp", f"{demo.root}/other.db-wal", path + "-wal"], check=True)
        time.sleep(2)
        assert a.vouch("discard", path, check=False).returncode == 0
    a.wait()
    doubt = a.history(path)[-1]["doubt"]
    return not doubt, f"a whole database that nobody copied is marked: {doubt}" if doubt else "the whole database has no mark"


play_on_demo(story, limit=170)
