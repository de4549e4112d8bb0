#!/usr/bin/env python3
"""A file manager begins to move a directory to another folder, and the user cancels after one file. Later the user deletes
another file in the source, three times. CONTROL=1: it was a copy that was cancelled, so no rename was tried.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import folders, program


def test(demo, a, b):
    folders(demo, "two")
    a.sh("mkdir p; echo 1 > p/x; echo 22 > p/y")
    demo.settle()
    manager = program(demo, a.shared)
    if not CONTROL:
        manager("try: os.rename('p', '../two/p')\nexcept OSError: pass")
    manager("os.mkdir('../two/p'); shutil.copy('p/x', '../two/p/x')")
    for _ in range(3):
        demo.settle()
        manager("P('p/y').unlink(missing_ok=True)")
    demo.settle()
    expect("p/y" not in b.files(), f"p/y is back after three deletions: {a.says()[-1:]}")
    return "the deletion stands"


play_on_demo(test)
