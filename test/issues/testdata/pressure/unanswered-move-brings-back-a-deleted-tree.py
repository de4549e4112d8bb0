#!/usr/bin/env python3
"""An op that is sent twice takes effect once, and a cut never costs a right answer.

A laptop renames a directory. The servers apply that, but the laptop goes offline before it hears so. A colleague sees the new name,
and later deletes the tree; an administrator drops the history to free the room. When the laptop returns it takes the deletion for
one that had not seen its move, and uploads the whole tree again. That needs the snapshot to beat the repeated commit, so the script runs it in 12 folders.

HOW=empty has the administrator empty the folder instead. CONTROL=1 lets the answer through before the laptop goes offline.
"""
import os
import time

from harness import CONTROL, Network, dash, eventually, play, spread

F = [f"f{i}" for i in range(12)]


def story(world):
    c = spread(world, 2, shards=2, folders=F)
    a, b = c.devices
    [dash(f"cd {a.mount}/{f}; mkdir shots; for i in 1 2 3 4 5; do head -c 30000 /dev/urandom > shots/$i; done") for f in F]; assert a.in_sync() and b.in_sync()
    if not CONTROL: a.link.deafen(c.of("gateway"))
    [dash(f"cd {a.mount}/{f}; mv shots finished") for f in F]
    assert eventually(lambda: all(os.path.isdir(f"{b.mount}/{f}/finished") for f in F), 10)
    time.sleep(1); assert a.vouch("pause", check=False).returncode == 0; a.link.mend()
    for f in F:
        if os.environ.get("HOW") == "empty":
            c.must("folder", "empty", f, "--yes")
        else:
            dash(f"rm -r {b.mount}/{f}/finished"); assert b.in_sync()
            c.must("folder", "drop-history", f, "--yes")
    back = lambda: [f for f in F if os.listdir(f"{b.mount}/{f}")]
    assert b.in_sync() and not back()
    assert a.vouch("resume", check=False).returncode == 0 and a.in_sync() and b.in_sync()
    return not back(), f"the deleted tree is back on every device in {len(back())} of {len(F)} folders"


play(story, kind=Network, in_memory=True)
