#!/usr/bin/env python3
"""A held file leaves only by `vouch accept` or replacement.

In a repository with `eol=crlf`, a generator is killed near the end of one file, and fails in the middle of a second that has grown and of a
third that is new. All are held. After `git stash -u; git stash pop` no colleague may have a half unmarked. CONTROL=1: git converts nothing.
"""
import os
import sys

from harness import CONTROL, expect, given, need, play_on_demo

GIT = "git -c user.name=x -c user.email=x@localhost"
MAKE = "import sys; n, rows, code = sys.argv[1:]; print(*(f'{n} row {i} costs {i * 7}' for i in range(int(rows))), 'CUT' if int(code) else 'END', sep='\\n', end=''); sys.exit(int(code))"


def test(demo, a, b):
    need("git")
    make = lambda name, rows, code: a.sh(f'{sys.executable} -Sc "{MAKE}" {name} {rows} {code} > p/{name}.csv || true')
    a.sh(f"mkdir p; echo '*.csv text eol={'lf' if CONTROL else 'crlf'}' > p/.gitattributes")
    make("late", 200, 0), make("grown", 200, 0)
    a.sh(f"cd p; git init -q --template=; git add .; {GIT} commit -qm one")
    demo.settle(30)
    make("late", 194, 143), make("grown", 300, 1), make("new", 100, 1)
    demo.settle(30)
    given(a.status()["held"] == 3, "the files are not held")
    a.sh(f"cd p; {GIT} stash -qu")
    demo.settle(30)
    a.sh(f"cd p; {GIT} stash pop -q")
    demo.settle(30)
    halves = [n for n, text in b.files().items() if text.endswith(b"CUT") and os.getxattr(b / n, "user.vouch.state") != b"doubted"]
    expect(not halves, f"held halves are on dev2, unmarked: {sorted(halves)}")
    return f"no half left unmarked; {a.status()['held']} are held"


play_on_demo(test)
