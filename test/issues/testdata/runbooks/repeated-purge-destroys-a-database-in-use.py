#!/usr/bin/env python3
"""docs/backup.md: `decisions repeat` "is safe at any time: new work is left alone". Of a file that is purged again,
"An unsent save goes to its device's quarantine".

A rollback brings back a purged database, and Ana's program commits to it. The purge is repeated while that has it open.
CONTROL=1: the program has closed it by then.
"""
import subprocess
import sys
import time

from harness import CONTROL, Cluster, given, play, settle

PROGRAM = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1]); db.execute("create table if not exists t(x)"); db.execute("insert into t values(?)", [sys.argv[2]]); db.commit()
print(flush=True); sys.stdin.read(); db.close()"""


def story(w):
    c = Cluster(w, "c", shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")

    def commit(row):
        p = subprocess.Popen([sys.executable, "-c", PROGRAM, f"{ana.shared}/catalog.db", row], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        given(p.stdout.readline(), "the commit failed")
        return p
    commit("old").communicate(), settle(ana)
    c.snapshot(), settle(ana)
    c.must("purge", "shared/catalog.db", "--yes"), settle(ana)
    c.roll_back(), settle(ana)
    given("catalog.db" in ana.tree(), "the file did not come back")
    program = commit("WORK-SINCE")
    if CONTROL:
        program.communicate(), settle(ana)
    time.sleep(3)
    r = c.admin("decisions", "repeat", check=False)
    ana.in_sync(5)
    if not CONTROL:
        program.communicate()
    time.sleep(3), settle(ana)
    places = [f"{ana.shared}/{name}" for name in ana.tree()] + [item["file"] for item in ana.quarantine()]
    kept = any(subprocess.run(["grep", "-qa", "WORK-SINCE", p]).returncode == 0 for p in places)
    return kept, (f"the committed row is {'kept' if kept else 'in no file and no quarantine'}; the program exited {program.returncode} and `decisions repeat` {r.returncode}; "
                  f"status says {[p['message'] for p in ana.status()['problems']]}")


play(story)
