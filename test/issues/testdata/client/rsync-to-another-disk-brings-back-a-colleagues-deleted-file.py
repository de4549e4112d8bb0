#!/usr/bin/env python3
"""Someone moves files out of Vouch with `rsync --remove-source-files`, to DISK/archive on a plain disk. A folder happens to be named `archive` too, and has equal files.
A colleague has deleted one of those and edited another. Nothing was written to that folder, so both changes must stand. CONTROL=1: the directory is DISK/attic.
"""
from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    b.sh("mkdir d; seq 1000 > d/deleted; seq 2000 > d/edited; cp -a d ../archive")
    demo.settle()
    a.pause()
    b.sh("rm ../archive/d/deleted; echo more >> ../archive/d/edited")
    b.wait()
    a.sh(f"rsync -a --remove-source-files d {demo.plain}/{'attic' if CONTROL else 'archive'}/")
    a.resume()
    demo.settle()
    found = sorted(b.files("../archive"))
    expect(found == ["d/edited"], f"a folder that nobody copied to now has {found}")
    return "the folder is as the colleague left it"


play_on_demo(test)
