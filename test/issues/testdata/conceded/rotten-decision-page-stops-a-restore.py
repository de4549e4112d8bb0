#!/usr/bin/env python3
"""One bit rots in an old page of decisions beside the backups. All that it held is in the backup itself, yet every `restore load` fails,
and `restore open` says to run it again. CONTROL=1: no rot."""
import glob
import os

from harness import CONTROL, play, put, say, settle, small


def story(w):
    c = small(w)
    ana, _ = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/work.txt", "work"), settle(ana)
    c.must("device", "revoke", "ben")
    c.back_up(), c.back_up()
    if not CONTROL:
        with open(sorted(glob.glob(f"{w.backups}/decisions/0*"))[0], "r+b") as f:
            last = f.read()[-1]
            os.pwrite(f.fileno(), bytes([last ^ 1]), f.tell() - 1)
    new = c.successor().start("meta", "block", wait=False)
    for _ in range(2):
        r = new.admin("restore", "load", w.backups, check=False)
        say("restore load:", r.returncode, r.stderr.strip())
    r = new.admin("restore", "open", new.dir, "--none-revoked", check=False)
    return r.returncode == 0, f"restore open exits {r.returncode}: {r.stderr.strip()}"


play(story)
