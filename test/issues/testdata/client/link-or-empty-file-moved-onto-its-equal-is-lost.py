#!/usr/bin/env python3
"""Two folders have the same files. Offline, a colleague deletes the archive's as duplicates. Meanwhile someone moves theirs over them,
and they are symbolic links or empty. Each must end in the archive. CONTROL=1: they are files with text.
"""
import os

from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders

WAYS = {
    "symlink-mv": "mv @/f ../archive/@",
    "symlink-rsync": "rsync -a --remove-source-files @ ../archive",
    "empty-cp": "cp -a @ ../archive; rm -r @",
}


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    for way in WAYS:
        make = "ln -s elsewhere @/f" if "symlink" in way and not CONTROL else "touch @/f" if "empty" in way and not CONTROL else "(echo @; seq 1000) > @/f"
        b.sh(f"mkdir @; {make}; cp -a @ ../archive".replace("@", way))
    demo.settle()
    b.pause()
    b.sh("rm ../archive/*/f")
    for way, line in WAYS.items():
        a.sh(line.replace("@", way))
    a.wait()
    b.resume()
    demo.settle()
    lost = [way for way in WAYS if not any(os.path.lexists(b.mount / folder / way / "f") for folder in ("shared", "archive"))]
    expect(not lost, f"these are in neither folder: {lost}; status says {a.says() + b.says()}")
    return "all are moved"


play_on_demo(test)
