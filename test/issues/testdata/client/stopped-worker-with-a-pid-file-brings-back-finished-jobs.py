#!/usr/bin/env python3
"""A worker keeps worker.pid open and locked, reads each job file, deletes it, and idles. Long after the deletions have left, it is stopped.
The finished jobs must stay deleted. CONTROL=1: its pid file is on another disk.
"""
import os
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, until

WORKER = """
import fcntl, os, sys
pid = open(sys.argv[1], "w"); fcntl.flock(pid, fcntl.LOCK_EX); print(os.getpid(), file=pid, flush=True)
for job in os.listdir("in"):
    open("in/" + job).read(); os.remove("in/" + job)
input()
"""


def test(demo, a, b):
    b.sh("mkdir in; for i in 1 2 3; do echo pay invoice $i > in/$i; done")
    demo.settle()
    worker = demo.start(sys.executable, "-c", WORKER, demo.plain / "worker.pid" if CONTROL else "worker.pid", cwd=a.shared, stdin=subprocess.PIPE)
    given(until(lambda: not os.listdir(b / "in")), "the deletions did not arrive")
    time.sleep(3)
    worker.terminate()
    worker.wait()
    until(lambda: os.listdir(b / "in"), 4)
    demo.settle()
    expect(not b.files("in"), f"finished jobs are back for everyone: {sorted(b.files('in'))}; {a.says()[:1]}")
    return "they stay deleted"


play_on_demo(test)
