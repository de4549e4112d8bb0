#!/usr/bin/env python3
"""A new file of a program that has read an ignored one waits "up to 2 s", and every fsynced save is a revision.

A job loads `.env`, and then saves `results.csv` once a second with fsync, and `progress.txt` after each.
The colleague must have results within 10 s, and never a marker without them. CONTROL=1: it does not load `.env`.
"""
import sys
import time

from harness import CONTROL, expect, play_on_demo

JOB = f"""
import os, time
if not {CONTROL}: open('.env').read()
for i in range(1, 17):
    for name in 'results.csv', 'progress.txt':
        with open(name, 'w') as f: f.write(f'{{name}} step {{i}}\\n'); f.flush(); os.fsync(f.fileno())
    time.sleep(1)
"""


def test(demo, a, b):
    a.sh("echo KEY=1 > .env; echo none > progress.txt")
    demo.settle(30)
    job = demo.start(sys.executable, "-Sc", JOB, cwd=a.shared)
    time.sleep(8)
    code = a.vouch("wait", "--timeout", "4s", check=False).returncode
    time.sleep(3)
    seen = b.files()
    job.wait()
    demo.settle(30)
    kept = len(a.json("log", a / "results.csv"))
    expect("results.csv" in seen and kept == 16, f"after over 11 s dev2 had {seen}; dev1's wait exited {code}; {kept} of 16 fsynced saves are revisions")
    return "each save arrived"


play_on_demo(test)
