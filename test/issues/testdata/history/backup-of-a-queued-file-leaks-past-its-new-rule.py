#!/usr/bin/env python3
"""During a pause, payroll.csv is made and edited with `sed -i.bak`. The rule payroll.csv is added before resuming.

The rule stops the queued file, and an ignored file's backups, working copies and links stay with it. Nothing of it may leave.
HOW=link gives it a hard link instead, and HOW=tmp saves it through payroll.csv.tmp. CONTROL=1: the rule is added first.
"""
import os
import time

from harness import CONTROL, expect, play_on_demo

EDITS = {"bak": "sed -i.bak s/90000/95000/ payroll.csv", "link": "ln payroll.csv latest.csv",
         "tmp": "sed s/90000/95000/ payroll.csv > payroll.csv.tmp; sleep 1; mv payroll.csv.tmp payroll.csv"}


def test(demo, dev1, dev2):
    demo.settle()
    dev1.pause()
    rule, work = ["echo payroll.csv > .vouchignore"], ["echo SECRET,ana,90000 > payroll.csv", EDITS[os.environ.get("HOW", "bak")]]
    for step in rule + work if CONTROL else work + rule:
        dev1.sh(step)
        time.sleep(2)
    stays = [e["path"] for e in dev1.json("ignored") or []]
    dev1.resume()
    demo.settle()
    leaked = [(path, data) for path, data in dev2.revisions() if b"SECRET" in data]
    expect(not leaked, f"`vouch ignored` listed {stays} before the device resumed, yet dev2 can read {leaked}; dev1's status says {dev1.says()}")
    return "nothing of the ignored file left"


play_on_demo(test)
