#!/usr/bin/env python3
"""A search reads a package with an empty __init__.py. Someone then touches an __init__.py in another folder, and a colleague changes the package.
Nothing was copied, so a later `rm -r` is no move and must stand. CONTROL=1: the new empty file has another name.
"""
import time

from harness import CONTROL, expect, play_on_demo
from twofolders import folders


def test(demo, a, b):
    folders(demo, "other")
    b.sh("mkdir pkg ../other/lib; touch pkg/__init__.py; echo code >pkg/main.py")
    demo.settle()
    a.sh("grep -r TODO . || true")
    a.sh("touch ../other/lib/" + ("empty.py" if CONTROL else "__init__.py"))
    demo.settle()
    b.sh("echo more >>pkg/main.py; echo new >pkg/new.py")
    demo.settle()
    a.sh("rm -r pkg")
    time.sleep(1)
    demo.settle()
    expect(not b.files(), f"{sorted(b.files())} came back: {a.says()[:1]}")
    return "the deletion stands"


play_on_demo(test)
