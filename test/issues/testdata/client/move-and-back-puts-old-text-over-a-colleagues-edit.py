#!/usr/bin/env python3
"""Of two racing changes the first keeps the name, and the other is a visible conflict copy. A colleague's edit of a moved original stays.

Offline, a file is moved to another folder by mistake and moved back. A colleague edits it meanwhile.
The name must then have the edit, or somebody must be told. CONTROL=1: it is moved to a directory of the same folder.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    demo.admin("member", "add", "two", a.name, b.name)
    given(until(lambda: (a.mount / "two").is_dir()), "the folder did not appear")
    b.sh("mkdir sub; echo old > plan.txt")
    demo.settle(30)
    a.pause()
    there = "sub" if CONTROL else "../two"
    a.sh(f"mv plan.txt {there}; sleep 1; mv {there}/plan.txt .")
    b.sh("echo edited >> plan.txt; sync plan.txt")
    b.wait()
    a.resume()
    demo.settle(30)
    time.sleep(2)
    demo.settle(30)
    found, told = b.files(), a.says() + b.says() or b.status()["conflicts"]
    expect(found.get("plan.txt") == b"old\nedited\n" or told, f"dev2 has {found}, and neither device reports a conflict or a problem")
    return f"dev2 has {sorted(found)}"


play_on_demo(test)
