#!/usr/bin/env python3
"""A cluster grows from one metadata server to three. After a power cut the founder comes back first, from an image made before
the growth, with one block server whose disk is new. It confirms a revocation. CONTROL=1: that block server has its disk."""
from scenes import *


def story(w):
    c = small(w)
    ana, founder = c.device("ana"), c["meta1"]
    ana.stop(), founder.stop(), run("cp", "-a", founder.home, w.root + "/image"), founder.start().ready()
    for s in [c.add(f"meta{i}", "meta", f"z{i}").start() for i in (2, 3)]:
        need(s.ready(), "a new server is not ready")
    need(until(lambda: c.admin("cluster", "status").returncode == 0, 40, 1), "the cluster did not grow")
    time.sleep(5)
    c.must("folder", "create", "later")
    time.sleep(3)
    c.stop_all()
    shutil.rmtree(founder.home), os.rename(w.root + "/image", founder.home)
    CONTROL or c["block1"].wipe()
    founder.start(), c["block1"].start()
    time.sleep(8)
    try:
        r = c.admin("device", "revoke", "ana", limit=15)
        say("revoke:", r.returncode, r.stdout, r.stderr)
    except subprocess.TimeoutExpired:
        r = None
    if not r or r.returncode:
        return True, "the founder confirmed nothing alone"
    [s.alive() or s.start() for s in c.servers.values()]
    need(until(lambda: [s.alive() or s.start() for s in c.servers.values()] and "later" in c.admin("folder", "list").stdout, 50, 1), "the others did not take over")
    c["gateway1"].ready(20)
    say(c.must("device", "list"))
    back = ana.start().wait(20)
    return not back, f"the revocation was confirmed, and the device syncs again; cluster status exits {c.admin('cluster', 'status').returncode}" if back else "the revocation holds"


main(story)
