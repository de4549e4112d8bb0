#!/usr/bin/env python3
"""A removed member loses its index. The folder leaves the mount, with ignored files that have no other copy, and nothing names it.

CONTROL=1 only restarts the client.
"""
import os
import shutil

from harness import CONTROL, expect, given, join, play_on_network, until


def test(rig):
    rig.admin("folder", "create", "film"), rig.admin("folder", "create", "other")
    ana = join(rig, "ana", "film", "other")
    ana.sh("cd film; echo mine/ > .vouchignore; echo shared > plan.txt; mkdir mine; echo only here > mine/notes.txt")
    rig.settle()
    rig.admin("member", "remove", "film", "ana")
    given(until(lambda: "no longer a member" in str(ana.says())), "the removal did not arrive")
    ana.stop()
    if not CONTROL:
        shutil.rmtree(ana.state / "index")
    ana.start()
    ana.wait()
    shown, said = ana.sh("cat film/plan.txt film/mine/notes.txt", check=False), ana.vouch("status").stdout + str(ana.answer("quarantine", "list"))
    expect(shown.returncode == 0 or "film" in said, f"the mount has only {os.listdir(ana.mount)}, and neither status ({said.splitlines()[0]!r}) nor quarantine names the folder;"
           f" the ignored file is still under STATE/files: {(ana.state / 'files/film/mine/notes.txt').exists()}")
    return "the folder is still there, or is named"


play_on_network(test)
