#!/usr/bin/env python3
"""A device has heard of new rules, and cannot fetch them, since all who have their bytes are paused. Two files that they ignore are made.
Vim edits one, with undofile. The other's directory is renamed, and then it is copied to a backup. No server may get their text.
CONTROL=1: nothing is paused, so the rules arrive.
"""
import os
import time

from harness import CONTROL, expect, given, need, play_on_demo, until


def test(demo, a, b):
    need("vim")
    pids = {server["name"]: server["pid"] for server in demo.layout["servers"]}
    a.pause()
    demo.suspend(pids["gateway2"])  # So that it has no copy of the rules.
    b.sh("echo first >note")  # This takes b to the other gateway.
    b.wait()
    time.sleep(8)
    b.sh("(seq -f '#%g' 30000; echo '/[cd]/settings') >.vouchignore")
    b.wait()
    holders = [] if CONTROL else [b.pid] + [pid for name, pid in pids.items() if name.startswith("block") or name == "gateway1"]
    for pid in holders:
        demo.suspend(pid)
    demo.wake(pids["gateway2"])
    a.resume()
    given(until(lambda: ".vouchignore" in os.listdir(a.shared), 30), "the rules were not heard of")
    time.sleep(1)
    a.sh("mkdir c d; echo password=hunter2 | tee c/settings >d/settings; mv d e")
    a.sh("cp -p e/settings e/settings.orig")
    a.sh("vim -es -u NONE -c 'set undofile' -c s/hunter2/changed/ -c wq c/settings")
    time.sleep(3)
    given(CONTROL or "once ignored" not in str(a.says()), "the rules came too soon")
    for pid in holders:
        demo.wake(pid)
    time.sleep(10)
    demo.settle()
    given(not {"c/settings", "e/settings"} & set(b.files()), "a file itself left")
    leaked = sorted({path for path, data in b.revisions() if b"hunter2" in data})
    expect(not leaked, f"the files stayed, but a colleague reads the password in {leaked}")
    return "it stayed"


play_on_demo(test)
