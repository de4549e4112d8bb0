#!/usr/bin/env python3
"""A file that has not left the device must not leave it once it is ignored.

While syncing is paused, a user makes a file, sorts it (`sort f > t; mv t f`), and then makes it private, by a move
into an ignored directory or by a rule. After `vouch resume` no colleague may be able to read its text.
CONTROL=1: the file is sorted in place.
"""
from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    a.sh("echo private/ > .vouchignore; mkdir private")
    demo.settle()
    a.pause()
    for name in "moved.csv", "ruled.csv":
        a.sh(f"printf 'salary of b\\nsalary of a\\n' > {name}; sleep 1")
        a.sh(f"sort -o {name} {name}; sleep 1" if CONTROL else f"sort {name} > sorted; mv sorted {name}; sleep 1")
    a.sh("mv moved.csv private/; echo ruled.csv >> .vouchignore; sleep 1")
    a.resume()
    demo.settle()
    leaked = []
    for revision in b.json("log", b.shared):
        if "salary" in b.vouch("cat", b.mount / revision["path"], "--revision", revision["revision"], check=False).stdout:
            leaked.append(revision["path"])
    expect(not leaked, f"dev2 reads the private text with `vouch cat` under {sorted(set(leaked))}; dev1 says {a.says()}")
    return "the private text did not leave the device"


play_on_demo(test)
