#!/usr/bin/env python3
"""Two folders have the same files. Offline, a colleague deletes the archive's as duplicates. Meanwhile someone moves theirs over them,
with a program that deletes the original as soon as it has copied it. Each must end in the archive. CONTROL=1: mv does it.
"""
import os

from harness import CONTROL, expect, play_on_demo
from twofolders import folders

WAYS = {
    "move": """python3 -c "import shutil; shutil.move('@/f', '../archive/@/f')" """,
    "copytree": """python3 -c "import shutil; shutil.copytree('@', '../archive/@', dirs_exist_ok=True); shutil.rmtree('@')" """,
    "tar": "tar c --remove-files @ | tar x -C ../archive",
}


def test(demo, a, b):
    folders(demo, "archive")
    for way in WAYS:
        make = "(echo @; seq 1000) > @/f"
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
    expect(not lost, f"these are in neither folder: {lost}; status says {a.says() + b.says()}")
    return "all are moved"


play_on_demo(test)
