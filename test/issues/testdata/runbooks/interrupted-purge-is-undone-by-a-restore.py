#!/usr/bin/env python3
"""A purge that is interrupted just after it has removed the file is never logged, and cannot be given again.

Ctrl-C comes at a random moment of each purge. Running it again says that there is no such file, so it looks done, and a restore
brings the file back for every member. CONTROL=1 interrupts none."""
import signal
import subprocess
import time

from harness import CONTROL, Cluster, given, play, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    ana.dash("for i in $(seq 0 199); do echo secret $i > shared/s$i; done")
    settle(ana)
    c.back_up()
    delay, tried, began = 0.05, [], time.monotonic()
    while len(tried) < 200 and time.monotonic() - began < 60:
        name = f"s{len(tried)}"
        p = subprocess.Popen(c.argv("purge", "shared/" + name, "--yes"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not CONTROL:
            time.sleep(delay)
            p.send_signal(signal.SIGINT)
        finished = p.wait() == 0
        again = c.admin("purge", "shared/" + name, "--yes", check=False) if not finished else None
        given(finished or again.returncode == 0 or "no file" in again.stderr, again and again.stderr)
        delay *= 1.05 if again and again.returncode == 0 else 0.95
        tried.append(name)
    settle(ana)
    given(not set(tried) & set(ana.tree()), "a file is not purged")
    back = sorted(set(tried) & set(c.successor().load().open().device("cleo").tree()))
    return not back, f"{len(back)} of {len(tried)} purged files are back after the restore"


play(story)
