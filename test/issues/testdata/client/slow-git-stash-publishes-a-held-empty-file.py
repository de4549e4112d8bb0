#!/usr/bin/env python3
"""A held file that comes back from a stash is held (test/apps/held_inputs_test.go).

A failed program has left a file empty and held. The user runs `git stash; git mv; git stash pop`. Git deletes the file
and then makes it anew, and takes a second in between. On a busy machine that happens now and then; here a smudge
filter, as git-lfs has, makes it certain. CONTROL=1: there is no filter.
"""
import os

from harness import CONTROL, expect, given, need, play_on_demo

GIT = "git -c user.name=x -c user.email=x@localhost"


def test(demo, a, b):
    need("git")
    a.sh(f"echo good > doc; git init -q --template=; git add doc; {GIT} commit -qm one")
    demo.settle()
    a.sh("sh -c 'exit 143' > doc || true")
    demo.settle()
    given(a.status()["held"] == 1, "the file is not held")
    a.sh(f"{GIT} stash -q; git mv doc moved; {GIT} commit -qm two")
    if not CONTROL:
        a.sh("mkdir -p .git/info; echo 'moved filter=slow' > .git/info/attributes; git config filter.slow.smudge 'sleep 1; cat'")
    a.sh(f"{GIT} stash pop -q")
    demo.settle()
    given((a / "moved").stat().st_size == 0, "the stash did not bring the file back")
    expect(b.files().get("moved") != b"" or os.getxattr(b / "moved", "user.vouch.state") == b"doubted",
           f"the held empty file replaced the good one on dev2, unmarked; dev1 says {a.says()}")
    return "the empty file did not pass for a good one"


play_on_demo(test)
