#!/usr/bin/env python3
"""If a colleague adds to a directory that is being moved by `cp` and `rm`, "that stays, since only what was copied is deleted".

A directory is copied to another folder under a new name. A colleague adds a file. An unrelated `grep -r`, which finds nothing,
runs before `rm -r`. CONTROL=1: no grep.
"""
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, a, b):
    demo.admin("folder", "create", "archive")
    demo.admin("member", "add", "archive", a.name, b.name)
    given(until(lambda: (a.mount / "archive").is_dir()), "the folder did not appear")
    b.sh("mkdir shot; echo one > shot/a; echo two > shot/b")
    demo.settle(30)
    a.sh("cp -r shot ../archive/shot-2027")
    demo.settle(30)
    b.sh("echo new work > shot/c")
    demo.settle(30)
    if not CONTROL:
        a.sh("grep -r nothing . || true")
    a.sh("rm -r shot")
    demo.settle(30)
    expect("shot/c" in b.files(), f"the colleague's file is in neither folder: {sorted(b.files('..'))}; status says {a.says() + b.says()}")
    return "the colleague's file came back"


play_on_demo(test)
