#!/usr/bin/env python3
"""Two folders have the same files. Offline, a colleague deletes the archive's as duplicates. Meanwhile someone moves theirs over them,
with rsync, whose destination is written in other ways. Each must end in the archive. CONTROL=1: it is the last word, and names the folder.
"""
import os

from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders

WAYS = {
    "dot": "cd ../archive; rsync -a --remove-source-files ../shared/@ .",
    "within": "cd ../archive; rsync -a --remove-source-files ../shared/@/ @/",
    "option": "rsync -a --remove-source-files @ ../archive --exclude .git",
    "alias": "ln -s $PWD/../archive ~/old; rsync -a --remove-source-files @ ~/old/",
}


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    for way in WAYS:
        make = "(echo @; seq 1000) > @/f"
        b.sh(f"mkdir @; {make}; cp -a @ ../archive".replace("@", way))
    demo.settle()
    b.pause()
    b.sh("rm ../archive/*/f")
    for way, line in WAYS.items():
        a.sh(("rsync -a --remove-source-files @ ../archive" if CONTROL else line).replace("@", way))
    a.wait()
    b.resume()
    demo.settle()
    lost = [way for way in WAYS if not any(os.path.lexists(b.mount / folder / way / "f") for folder in ("shared", "archive"))]
    expect(not lost, f"these are in neither folder: {lost}; status says {a.says() + b.says()}")
    return "all are moved"


play_on_demo(test)
