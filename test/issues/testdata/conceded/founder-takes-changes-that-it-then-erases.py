#!/usr/bin/env python3
"""A cluster grows from one metadata server to three. After a power cut the founder comes back first, from an image made before
the growth, with one block server whose disk is new. It confirms a revocation. CONTROL=1: that block server has its disk."""
import os
import shutil
import subprocess
import time

from harness import CONTROL, eventually, given, play, run, say, small


def story(w):
    c = small(w)
    ana, founder = c.device("ana"), c["meta1"]
    ana.stop(), founder.stop(), run("cp", "-a", founder.home, f"{w.root}/image"), founder.start().ready()
    for s in [c.add(f"meta{i}", "meta", f"z{i}").start() for i in (2, 3)]:
        given(s.ready(), "a new server is not ready")
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 40, 1), "the cluster did not grow")
    time.sleep(5)
    c.must("folder", "create", "later")
    time.sleep(3)
    c.stop_all()
    shutil.rmtree(founder.home), os.rename(f"{w.root}/image", founder.home)
    CONTROL or c["block1"].wipe()
    founder.start(), c["block1"].start()
    time.sleep(8)
    try:
        r = c.admin("device", "revoke", "ana", timeout=15, check=False)
        say("revoke:", r.returncode, r.stdout, r.stderr)
    except subprocess.TimeoutExpired:
        r = None
    if not r or r.returncode:
        return True, "the founder confirmed nothing alone"
    [s.alive() or s.start() for s in c.servers.values()]
    given(eventually(lambda: [s.alive() or s.start() for s in c.servers.values()] and "later" in c.admin("folder", "list", check=False).stdout, 50, 1), "the others did not take over")
    c["gateway1"].ready(20)
    say(c.must("device", "list"))
    back = ana.start().in_sync(20)
    return not back, f"the revocation was confirmed, and the device syncs again; cluster status exits {c.admin('cluster', 'status', check=False).returncode}" if back else "the revocation holds"


play(story)
