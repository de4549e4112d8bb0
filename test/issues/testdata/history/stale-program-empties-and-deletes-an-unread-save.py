#!/usr/bin/env python3
"""A program reads jobs.txt. A colleague's save of it arrives. The program empties the file, and then deletes it. No fault.

It never read the colleague's save, so that must stay in the folder. HOW=aside moves the emptied file to an ignored name instead.
CONTROL=1: it deletes the file without emptying it first.
"""
import os
import time

from harness import CONTROL, expect, play_on_demo, save


def test(demo, dev1, dev2):
    dev1.sh("echo '*.done' > .vouchignore; echo 'job 1' > jobs.txt")
    demo.settle()
    (dev2 / "jobs.txt").read_bytes()
    dev1.sh("echo 'job 2, which dev2 has not read' >> jobs.txt")
    demo.settle()
    if not CONTROL:
        save(dev2 / "jobs.txt", b"")
    if os.environ.get("HOW") == "aside":
        os.rename(dev2 / "jobs.txt", dev2 / "jobs.done")
    else:
        os.unlink(dev2 / "jobs.txt")
    time.sleep(1)
    demo.settle()
    files, log = dev1.files(), [(e["device"], e["change"], e["doubt"]) for e in dev1.json("log", dev1.shared) if "jobs" in e["path"]]
    expect(any(b"job 2" in data for data in files.values()),
           f"the colleague's unread save is gone for everyone: the folder has {sorted(files)}, the log {log}, and status says {dev1.says() + dev2.says()}")
    return "the colleague's save is still in the folder"


play_on_demo(test)
