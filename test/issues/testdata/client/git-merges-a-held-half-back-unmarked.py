#!/usr/bin/env python3
"""A held file leaves only by `vouch accept` or replacement. A shorter save with much the same words, and no more, is marked.

In each of three repositories a generator is killed half way through a file, which is held. The user then takes up a branch that changed its
first line: by `checkout -m`, by a commit and `rebase`, or by `diff` and `apply`. CONTROL=1: by `stash` and `stash pop`.
"""
import os

from harness import CONTROL, expect, given, need, play_on_demo

GIT = "git -c user.name=x -c user.email=x@localhost"
WAYS = {"checkout": "git checkout -qm other", "rebase": f"{GIT} commit -qam wip; {GIT} rebase -q other",
        "apply": "git diff > $TMPDIR/patch; git checkout -qf other; sleep .5; git apply $TMPDIR/patch"}


def test(demo, a, b):
    need("git")
    for i, (name, way) in enumerate(WAYS.items(), 1):
        a.sh(f"mkdir {name}; cd {name}; seq {i}000 {i}200 > f; git init -qb main --template=; git add .; {GIT} commit -qm one;"
             f"git checkout -qb other; sed -i '1s/.*/head/' f; {GIT} commit -qam two; git checkout -q main")
        demo.settle(30)
        a.sh(f"sh -c 'seq {i}000 {i}100; exit 143' > {name}/f || true")
        demo.settle(30)
        given(os.getxattr(a / name / "f", "user.vouch.state") == b"held", "the file is not held")
        a.sh(f"cd {name}; " + (f"{GIT} stash -q; git checkout -q other; {GIT} stash pop -q" if CONTROL else way))
        demo.settle(30)
    halves = [n for n in WAYS if b.files(n)["f"].endswith(b"100\n") and os.getxattr(b / n / "f", "user.vouch.state") != b"doubted"]
    expect(not halves, f"the half replaced the whole file on dev2, unmarked, after {halves}")
    return "no half left unmarked"


play_on_demo(test)
