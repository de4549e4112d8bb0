#!/usr/bin/env python3
"""`restore load` exits 1, and skips a purge, if the same folder's history was dropped by an earlier order.

It says "the folder's history has changed meanwhile", though only the command itself changed it. `cluster recover` does the same, with
the gateways open. A second run gets through. CONTROL=1 leaves out the drop-history."""
from harness import CONTROL, Cluster, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for name in ("secret.txt", "tmp.txt"):
        put(f"{ana.shared}/{name}", name)
    settle(ana)
    ana.dash("rm shared/tmp.txt")
    settle(ana)
    c.back_up()
    if not CONTROL:
        c.must("folder", "drop-history", "shared", "--yes")
    c.must("purge", "shared/secret.txt", "--yes")
    r = c.successor().start("meta", "block", wait=False).admin("restore", "load", w.backups, check=False)
    return r.returncode == 0, f"restore load exits {r.returncode}: {r.stderr.strip().splitlines()[-1 if r.returncode else 0]}"


play(story)
