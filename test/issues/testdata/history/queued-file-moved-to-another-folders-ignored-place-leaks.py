#!/usr/bin/env python3
"""During a pause, a file is saved in the wrong folder, and is then moved with `mv` to an ignored directory of another folder.

A queued file is stopped by a move to an ignored place. CONTROL=1: the ignored directory is in the same folder.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, dev1, dev2):
    demo.admin("folder", "create", "mine")
    demo.admin("member", "add", "mine", "dev1")
    given(until((dev1.mount / "mine").is_dir, 30), "the folder did not come")
    dev1.sh("for f in . ../mine; do echo private/ > $f/.vouchignore; mkdir $f/private; done")
    demo.settle()
    dev1.pause()
    dev1.sh("echo SECRET,ana,90000 > payroll.csv")
    time.sleep(2)
    dev1.sh("mv payroll.csv private/" if CONTROL else "mv payroll.csv ../mine/private/")
    time.sleep(3)
    dev1.resume()
    demo.settle()
    leaked = [(path, data) for path, data in dev2.revisions() if b"SECRET" in data]
    expect(not leaked, f"dev2 can read {leaked} with `vouch cat`; dev1's status says {dev1.says()}")
    return "the queued file stayed"


play_on_demo(test)
