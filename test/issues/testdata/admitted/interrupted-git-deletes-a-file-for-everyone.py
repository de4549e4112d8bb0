#!/usr/bin/env python3
"""git is interrupted after it has deleted a working file in order to make it anew. CONTROL=1: it is not interrupted."""
from harness import CONTROL, given
from routes import main, route


@route("Ctrl-C in git checkout, between its unlink and its open", needs=["git", "strace"])
def _(s):
    s.share("git init -qb one; cp $NEW f; git add f; git commit -qm one; git checkout -qb two; cp $OLD f; git commit -qam two")
    good = s.read("f")
    code = s.fail("git checkout -q one" if CONTROL else "setsid -fw strace -o $OUT/trace -P f -e trace=unlink -e inject=unlink:signal=INT git checkout -q one")
    given(CONTROL or code, "git was not interrupted")
    s.rest(), s.rest()
    return s.half("f", good)


main("the file was deleted for the colleague")
