#!/usr/bin/env python3
"""A program has stored into a locked file through a mapping. `status` says synced and `unlock` exits 0, so the next holder starts without that work.

CONTROL=1 makes the same change with pwrite, and `unlock` refuses.
"""
import os
import subprocess
import sys

from harness import CONTROL, expect, join, play_on_network

EDITOR = f"""
import mmap, os
fd = os.open("film/scene.dat", os.O_RDWR)
view = mmap.mmap(fd, 0)
{'os.pwrite(fd, b"ana", 0)' if CONTROL else 'view[:3] = b"ana"'}
print(flush=True), input(), view.flush()
"""


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("echo old > film/scene.dat")
    rig.settle()
    ana.vouch("lock", "film/scene.dat")
    editor = rig.world.start(sys.executable, "-c", EDITOR, cwd=ana.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    editor.stdout.readline()
    state = ana.vouch("status", "film/scene.dat").stdout.strip()
    unlocked = ana.vouch("unlock", "film/scene.dat", check=False).returncode == 0
    ben.vouch("lock", "film/scene.dat", check=False)
    shown = ben.sh("cat film/scene.dat").stdout
    editor.communicate(b"\n")
    rig.settle()
    expect(not unlocked or shown == "ana\n", f"status said {state!r}, `unlock` exited 0, ben's lock gave him {shown!r}, and the folder has {sorted(os.listdir(ben / 'film'))}")
    return "`unlock` refused, or sent the work first"


play_on_network(test)
