#!/usr/bin/env python3
"""Every fsynced save is a revision, and a file that is moved out of an ignored place waits for "up to 2 s".

Once a second a job writes `p/build/report.csv`, fsyncs it, renames it to `out/report.csv`, and saves a marker.
The colleague must have a report within 10 s, and history must have all. CONTROL=1: `build/` is not ignored.
"""
import sys
import time

from harness import CONTROL, expect, play_on_demo

JOB = """
import os, time
def save(name, text):
    with open(name, 'w') as f: f.write(text); f.flush(); os.fsync(f.fileno())
for i in range(1, 15):
    save('p/build/report.csv', f'report {i}'); os.rename('p/build/report.csv', 'out/report.csv'); save('out/ready', str(i))
    time.sleep(1)
"""


def test(demo, a, b):
    a.sh(f"mkdir p out; echo {'other' if CONTROL else 'build'}/ > p/.vouchignore; mkdir p/build; echo 0 > out/ready")
    demo.settle(30)
    job = demo.start(sys.executable, "-Sc", JOB, cwd=a.shared)
    time.sleep(9)
    code = a.vouch("wait", "--timeout", "3s", check=False).returncode
    time.sleep(2)
    seen = b.files("out")
    job.wait()
    demo.settle(30)
    kept = len({text for _, text in b.revisions() if text.startswith(b"report")})
    expect("report.csv" in seen and kept == 14, f"after over 11 s dev2 had {seen}; dev1's wait exited {code}; {kept} of 14 fsynced saves are revisions")
    return "each save arrived"


play_on_demo(test)
