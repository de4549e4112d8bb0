#!/usr/bin/env python3
"""A held file leaves only by `vouch accept` or replacement, and "any save with its bytes" is held too.

A batch job fails on each of 70 files, which are held. The user runs `git stash; git stash pop`. No colleague may get a
half file without a mark. CONTROL=1: there are 60 files.
"""
import os

from harness import CONTROL, expect, given, need, play_on_demo

COUNT = 60 if CONTROL else 70
GIT = "git -c user.name=x -c user.email=x@localhost"


def test(demo, a, b):
    need("git")
    a.sh(f"mkdir p; cd p; for i in $(seq {COUNT}); do echo the whole of $i > f$i; done; git init -q --template=; git add .; {GIT} commit -qm one")
    demo.settle()
    a.sh(f"""for i in $(seq {COUNT}); do sh -c "echo half of $i; exit 143" > p/f$i || true; done""")
    demo.settle()
    given(a.status()["held"] == COUNT, "the files are not held")
    a.sh(f"cd p; {GIT} stash -q; {GIT} stash pop -q")
    demo.settle()
    halves = [name for name, text in b.files().items() if text.startswith(b"half") and os.getxattr(b / name, "user.vouch.state") != b"doubted"]
    expect(not halves, f"{len(halves)} of {COUNT} held half files replaced the whole ones on dev2, unmarked: {sorted(halves)}")
    return "the files came back held"


play_on_demo(test)
