#!/usr/bin/env python3
"""An op that is sent twice takes effect once, and a cut never costs a right answer.

A laptop renames a directory. The servers apply that, but the laptop goes offline before it hears so. A colleague sees the new name,
and later deletes the tree; an administrator drops the history to free the room. When the laptop returns it takes the deletion for
one that had not seen its move, and uploads the whole tree again. That needs the snapshot to beat the repeated commit, so the script runs it in 12 folders.

HOW=empty has the administrator empty the folder instead. CONTROL=1 lets the answer through before the laptop goes offline.
"""
from core import *

F = [f"f{i}" for i in range(12)]


def main():
    with Rig(2, shards=2, folders=F) as c:
        a, b = c.devs
        [sh(f"cd {a.mount}/{f}; mkdir shots; for i in 1 2 3 4 5; do head -c 30000 /dev/urandom > shots/$i; done") for f in F]; assert a.wait() and b.wait()
        if not CONTROL: deafen(c, a)
        [sh(f"cd {a.mount}/{f}; mv shots finished") for f in F]
        assert until(lambda: all(os.path.isdir(f"{b.mount}/{f}/finished") for f in F), 10) is not None
        time.sleep(1); assert a.cmd("pause").returncode == 0; a.mend()
        for f in F:
            if os.environ.get("HOW") == "empty":
                c.must("folder", "empty", f, "--yes")
            else:
                sh(f"rm -r {b.mount}/{f}/finished"); assert b.wait()
                c.must("folder", "drop-history", f, "--yes")
        back = lambda: [f for f in F if os.listdir(f"{b.mount}/{f}")]
        assert b.wait() and not back()
        assert a.cmd("resume").returncode == 0 and a.wait() and b.wait()
        return not back(), f"the deleted tree is back on every device in {len(back())} of {len(F)} folders"


verdict(main)
