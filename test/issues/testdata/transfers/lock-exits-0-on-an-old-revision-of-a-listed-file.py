#!/usr/bin/env python3
"""A listed file was opened offline, and a colleague has saved it since. `vouch lock` exits 0 on the old revision, and the save under it is a conflict copy.

CONTROL=1 has no .vouchlocks, and `lock` rightly refuses.
"""
import os
import subprocess

from harness import CONTROL, expect, join, play_on_network, until


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("echo old > film/scene.ma" + (not CONTROL) * "; echo '*.ma' > film/.vouchlocks")
    rig.settle()
    ben.vouch("pause")
    editor = rig.world.start("bash", "-c", "exec 3>>film/scene.ma; echo ben >&3; echo; read", cwd=ben.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    editor.stdout.readline()
    ana.sh("echo ana >> film/scene.ma")
    ana.wait()
    ben.resume()
    until(lambda: ben.answer("locks"), 4)
    locked = ben.vouch("lock", "film/scene.ma", check=False)
    shown = ben.sh("cat film/scene.ma").stdout
    editor.communicate(b"\n")
    rig.settle()
    expect(locked.returncode or "ana" in shown, f"`lock` exited 0 and said {locked.stderr!r}, with {shown!r} here; the folder then had {sorted(os.listdir(ana / 'film'))}")
    return "`lock` refused, or brought the newest revision"


play_on_network(test)
