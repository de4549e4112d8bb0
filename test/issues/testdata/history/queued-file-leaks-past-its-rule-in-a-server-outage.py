#!/usr/bin/env python3
"""All block servers are down, so saves queue. payroll.csv is saved, and 12 s later a rule is added for it. Then the servers return.

A file "that is only queued, as during a pause or an outage, is stopped by anyone's new rule or by a move ... to an ignored place".
HOW=move moves it to an ignored directory instead; with that, ROLE=meta (the metadata servers are down) shows it too.
CONTROL=1: the same steps in the same outage, on a device that is paused meanwhile.
"""
import os
import signal
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, dev1, dev2):
    dev1.sh("echo private/ > .vouchignore")
    demo.settle()
    down = [s for s in demo.layout["servers"] if s["name"].startswith(os.environ.get("ROLE", "block"))]
    given(down, "no such servers")
    if CONTROL:
        dev1.pause()
    for server in down:
        os.kill(server["pid"], signal.SIGKILL)
    time.sleep(5)
    dev1.sh("echo SECRET,ana,90000 > payroll.csv")
    time.sleep(12)
    given(dev1.status()["pending"], "the save is not queued")
    dev1.sh("mkdir private; mv payroll.csv private/" if os.environ.get("HOW") == "move" else "echo payroll.csv >> .vouchignore")
    time.sleep(45)  # Longer than any request lives, so none that was made before the rule is still under way.
    for server in down:
        demo.start(*server["argv"])
    dev1.resume()
    demo.settle()
    leaked = [(path, data) for path, data in dev2.revisions() if b"SECRET" in data]
    expect(not leaked, f"the file was ignored 45 s before the servers came back, yet dev2 can read {leaked}; dev1's status says {dev1.says()}")
    return "the queued file stayed"


play_on_demo(test)
