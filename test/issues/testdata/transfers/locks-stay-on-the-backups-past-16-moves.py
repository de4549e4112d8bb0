#!/usr/bin/env python3
"""The holder of 20 locks moves the files to old/ and fills their names again. Four locks stay on the backups, and a colleague saves over those files.

HOW=twice has one file, which is moved twice. CONTROL=1 has 16 files, moved once.
"""
import os

from harness import CONTROL, expect, join, play_on_network


def test(rig):
    twice = os.environ.get("HOW") == "twice" and not CONTROL
    names = [f"film/{i:02}.ma" for i in range(1 if twice else 16 if CONTROL else 20)]
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("mkdir film/old film/stage; " + "; ".join(f"echo {name} > {name}" for name in names))
    rig.settle()
    ana.vouch("lock", *names)
    ana.sh("cd film; " + ("mv *.ma stage/; sleep 1; mv stage/* old/" if twice else "mv *.ma old/") + "; sleep 1; cp old/* .")
    rig.settle()
    said, astray = ana.says(), [lock["path"] for lock in ben.answer("locks") if lock["path"] not in names]
    free = [name for name in names if ben.sh(f"echo ben >> {name}", check=False).returncode == 0]
    expect(not free, f"ben could write {free}; their locks are on {astray}; ana's status said {said}")
    return "every lock came back to its name"


play_on_network(test)
