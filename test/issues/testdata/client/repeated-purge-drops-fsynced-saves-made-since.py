#!/usr/bin/env python3
"""When a purge is repeated, "an unsent save goes to its device's quarantine".

Three files are purged, and every server is rolled back, so they show again. Ben then saves one twice while offline. He appends
to the second, with fsync, after a failed job has left it held. He commits a row to the third, a database that stays open.
The purges are repeated. Each piece of work must be in a file, history or quarantine. CONTROL=1: they are not repeated."""
import shutil
import subprocess
import time

from harness import CONTROL, Cluster, dash, given, play, put, say, settle


def story(w):
    given(shutil.which("sqlite3"), "no sqlite3")
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ben = c.device("ben")
    ben.dash("cd shared; echo a > twice; echo b > held; sqlite3 db 'create table t(x)'")
    settle(ben)
    c.snapshot()
    for name in "twice", "held", "db":
        c.must("purge", "shared/" + name, "--yes")
    settle(ben)
    c.roll_back()
    settle(ben)
    given(len(ben.tree()) == 3, "the files did not come back")
    ben.vouch("pause", check=False)
    put(f"{ben.shared}/twice", "FIRST-SAVE"), time.sleep(.3), put(f"{ben.shared}/twice", "SECOND-SAVE")
    ben.dash("cd shared; sh -c 'echo half; exit 143' > held; sleep .5; echo ON-HELD | dd of=held oflag=append conv=notrunc,fsync")
    with subprocess.Popen(["sqlite3", f"{ben.shared}/db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as db:
        print("insert into t values('COMMITTED'); select 1;", file=db.stdin, flush=True)
        given(db.stdout.readline() == "1\n", "no commit")
        if not CONTROL:
            c.must("decisions", "repeat")
        ben.vouch("resume", check=False)
        settle(ben)
    time.sleep(1)
    settle(ben)
    kept = dash("cat shared/* | tr -cd A-Z-", ben.mount, check=False).stdout + "".join(open(q["file"], errors="replace").read() for q in ben.quarantine())
    kept += "".join(ben.vouch("cat", f"{ben.shared}/twice", "--revision", r["revision"], check=False).stdout for r in ben.history("shared/twice"))
    say(ben.vouch("status", check=False).stdout)
    lost = [work for work in ("FIRST-SAVE", "SECOND-SAVE", "ON-HELD", "COMMITTED") if work not in kept]
    return not lost, f"in no file, history or quarantine: {lost}" if lost else "all the new work is kept"


play(story)
