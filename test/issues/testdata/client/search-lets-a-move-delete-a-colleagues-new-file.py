#!/usr/bin/env python3
"""If a colleague adds to a directory that is being moved by `cp` and `rm`, "that stays, since only what was copied is deleted".

A directory is copied to another folder under a new name. A colleague adds a file. An unrelated `grep -r`, which finds nothing,
runs before `rm -r`. CONTROL=1: no grep.
"""
import verdict
from field import *


def test(demo, a, b):
    demo.admin("folder", "create", "archive")
    demo.admin("member", "add", "archive", a.name, b.name)
    given(until(lambda: (a.mount / "archive").is_dir()), "the folder did not appear")
    b.sh("mkdir shot; echo one > shot/a; echo two > shot/b")
    settle(demo)
    a.sh("cp -r shot ../archive/shot-2027")
    settle(demo)
    b.sh("echo new work > shot/c")
    settle(demo)
    if not CONTROL:
        a.sh("grep -r nothing . || true")
    a.sh("rm -r shot")
    settle(demo)
    expect("shot/c" in b.files(), f"the colleague's file is in neither folder: {sorted(b.files('..'))}; status says {a.says() + b.says()}")
    return "the colleague's file came back"


def settle(demo):
    for device in demo.devices * 2:
        given(device.vouch("wait", "--timeout", "30s", check=False).returncode in (0, 3), "not in sync")


def check():
    demo = Demo()
    try:
        demo.open(2)
        return True, test(demo, *demo.devices)
    except Wrong as error:
        return False, str(error)
    finally:
        demo.close()


verdict.run(check)
