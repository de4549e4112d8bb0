#!/usr/bin/env python3
"""If a colleague adds to a directory that is being moved by `cp` and `rm`, "that stays, since only what was copied is deleted".

So it does if both are given `DIR/*`, also at the top of a folder. A file that is deleted by its own name goes. CONTROL=1: they are given `DIR`.
"""
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, a, b):
    demo.admin("folder", "create", "archive")
    demo.admin("member", "add", "archive", a.name, b.name)
    given(until(lambda: (a.mount / "archive").is_dir()), "the folder did not appear")
    b.sh("mkdir shot; echo one > shot/a; echo two > shot/b; echo top > old")
    demo.settle(30)
    what = "shot" if CONTROL else "shot/*"
    a.sh(f"mkdir ../archive/done; cp -r {what} ../archive/done; cp o* ../archive")
    demo.settle(30)
    b.sh("echo new work > shot/c; mkdir shot/more; echo more work > shot/more/d; echo junk > shot/junk; echo other work > other")
    demo.settle(30)
    a.sh(f"rm shot/junk; rm -r {what}; rm {'old' if CONTROL else 'o*'}")
    demo.settle(30)
    left = sorted(b.files())
    expect(left == ["other", "shot/c", "shot/more/d"], f"the colleague is left with {left}; status says {a.says() + b.says()}")
    return "the colleague's files came back"


play_on_demo(test)
