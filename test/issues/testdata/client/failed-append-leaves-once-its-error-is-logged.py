#!/usr/bin/env python3
"""A program that fails just after closing a file has that held. Telling of the failure in a log is no sign that it went on.

One script appends half a row to a ledger. Another cuts `error-codes.csv` short. Each then appends its traceback to logs beside
it, and exits 1. No colleague may get a half unmarked. CONTROL=1: the logs are outside the folder.
"""
import os
import sys
import time

from harness import CONTROL, expect, play_on_demo, run

JOB = """
import sys, traceback
name, mode, *logs = sys.argv[1:]
try:
    with open(name, mode) as f:
        f.write('3,carol,12'); raise RuntimeError('lost the database')
except Exception:
    for log in logs:
        with open(log, 'a') as f: f.write(traceback.format_exc())
    sys.exit(1)
"""


def test(demo, a, b):
    a.sh("printf '1,ana,1200\\n2,ben,1300\\n' | tee ledger.csv > error-codes.csv")
    demo.settle(30)
    logs = demo.plain if CONTROL else a.shared
    run(sys.executable, "-Sc", JOB, "ledger.csv", "a", logs / "errors.log", cwd=a.shared, check=False)
    run(sys.executable, "-Sc", JOB, "error-codes.csv", "w", logs / "errors.log", logs / "run.log", cwd=a.shared, check=False)
    time.sleep(2)
    demo.settle(30)
    halves = {n: text for n, text in b.files().items() if text.endswith(b"carol,12") and os.getxattr(b / n, "user.vouch.state") != b"doubted"}
    expect(not halves, f"dev2 has, unmarked: {halves}")
    return f"no half left unmarked; {a.status()['held']} are held"


play_on_demo(test)
