#!/usr/bin/env python3
"""Offline, someone copies a template to another folder and fills the copy in. Meanwhile a colleague moves the template to that very place.
Neither has touched the template's text, so it must be in some file. CONTROL=1: that place is in the same folder.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import folders


def test(demo, a, b):
    folders(demo, "other")
    target = "moved" if CONTROL else "../other/form"
    a.sh("echo the blank form > form")
    demo.settle()
    b.pause()
    b.sh(f"cp form {target}; sleep 1; echo filled in > {target}")
    a.sh(f"mv form {target}")
    a.wait()
    b.resume()
    demo.settle()
    files = a.files() | a.files("../other")
    expect(b"the blank form\n" in files.values(), f"the moved file is in neither folder: {files}; status says {a.says() + b.says()}")
    return "both are kept"


play_on_demo(test)
