#!/usr/bin/env python3
"""Two folders have the same files. Offline, a colleague deletes the archive's as duplicates. Meanwhile someone moves theirs over them,
in steps that nothing ties together. Each must end in the archive. CONTROL=1: mv does it.
"""
import os

from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders

WAYS = {
    "link": "cp -a @ ../archive; rm -r @",
    "compared": "rsync -ac @ ../archive; rm -r @",
    "detour": "mv @/f ~/f; sleep 2; mv ~/f ../archive/@",
}


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    for way in WAYS:
        make = "ln -s elsewhere @/f" if way == "link" else "(echo @; seq 1000) > @/f"
        b.sh(f"mkdir @; {make}; cp -a @ ../archive".replace("@", way))
    demo.settle()
    b.pause()
    b.sh("rm ../archive/*/f")
    for way, line in WAYS.items():
        a.sh(("mv @/f ../archive/@" if CONTROL else line).replace("@", way))
    a.wait()
    b.resume()
    demo.settle()
    lost = [way for way in WAYS if not any(os.path.lexists(b.mount / folder / way / "f") for folder in ("shared", "archive"))]
    expect(not lost, f"these are in neither folder: {lost}")
    return "all are moved"


play_on_demo(test)
