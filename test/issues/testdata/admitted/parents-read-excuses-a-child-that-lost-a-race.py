#!/usr/bin/env python3
"""A child's save loses a race, its parent reads the winner, and the child saves its old text again. CONTROL=1: the colleague does not save."""
from harness import CONTROL, given
from routes import main, route


@route("a child's save lost a race, and its parent reads the winner")
def _(s):
    s.share("echo first >f")
    parent = s.editor()
    parent("read(D + 'f')")
    child = s.editor("child", parent)
    s.a.pause(), child("write(D + 'f', 'first, mine')")
    if not CONTROL:
        s.B("echo theirs >>f; $VOUCH wait || [ $? = 3 ]")
    s.a.resume(), s.rest()
    given(CONTROL or "theirs" in parent("answer = read(D + 'f')"), "the child did not lose the race")
    child("write(D + 'f', 'first, mine again')")
    return s.overwrite()


main("the child replaced a colleague's save with no conflict copy and no mark")
