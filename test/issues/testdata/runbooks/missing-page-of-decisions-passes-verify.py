#!/usr/bin/env python3
"""A file in the backups' decisions/ is lost, as after a repair of that file system or a copy that skipped it. Its neighbours' ordinals show the gap.

`backups verify` exits 0, `restore load` exits 0 and says nothing, and a removed member has the folder again.
CONTROL=1: the file is damaged instead, which both report."""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, given, play


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("user", "add", "ana", "ben", "cleo")
    c.must("member", "add", "shared", "user:ana", "user:ben", "user:cleo")
    c.back_up()
    for name in ("ana", "ben", "cleo"):
        c.must("member", "remove", "shared", "user:" + name)
    pages = sorted(os.listdir(f"{w.backups}/decisions"))
    given(len(pages) == 3, f"the pages are {pages}")
    if CONTROL:
        open(f"{w.backups}/decisions/{pages[1]}", "ab").write(b"x")
    else:
        os.unlink(f"{w.backups}/decisions/{pages[1]}")
    verified = subprocess.run([VOUCH, "admin", "backups", "verify", w.backups], capture_output=True).returncode
    new = c.successor().start("meta", "block", wait=False)
    loaded = new.admin("restore", "load", w.backups, check=False).returncode
    back = "ben" in new.must("member", "list", "shared")
    return not back or verified != 0 and loaded != 0, f"verify exits {verified}, the load exits {loaded}, and Ben is {'a member again' if back else 'no member'}"


play(story)
