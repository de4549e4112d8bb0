#!/usr/bin/env python3
"""docs/access.md says that `cluster recover` works from a metadata server's directory. It restarts the control group, is refused
its next call, and leaves every shard stopped, each time it is run. CONTROL=1: from an administrator's directory."""
import time

from harness import CONTROL, play, put, say, settle, small


def story(w):
    c = small(w, metas=3)
    ana = c.device("ana")
    put(f"{ana.shared}/a", "1"), settle(ana)
    for name in "meta1", "meta2":
        c[name].kill(), c[name].wipe()
    c["meta1"].start(), c["meta2"].start(), time.sleep(5)
    for _ in range(2):
        r = c.admin("cluster", "recover", "--accept-loss", admin=None if CONTROL else c["meta3"].home, check=False)
        say("recover:", r.returncode, " ".join(r.stderr.split()))
        if not r.returncode:
            break
    put(f"{ana.shared}/b", "2")
    saves = ana.in_sync(15)
    return saves and not r.returncode, f"recover exits {r.returncode}, and saves flow: {saves}"


play(story)
