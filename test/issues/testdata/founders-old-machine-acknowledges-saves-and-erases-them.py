#!/usr/bin/env python3
"""B3, B4, S1, S4. A cluster is founded with one metadata server and grown to three. After a power cut meta1's machine comes back from an
image taken before the growth (settings and data), ahead of the two others, whose disks are intact. Ana saves a file, and shuts her laptop
if that is acknowledged. Nothing acknowledged may be lost. CONTROL=1 starts the two others first."""
import shutil
import time

from harness import CONTROL, Cluster, eventually, given, play, put, say, tree


def story(w):
    c = Cluster(w, "c", metas=1, blocks=3).start()
    c.must("folder", "create", "shared")
    ana, ben, m = c.device("ana"), c.device("ben"), c["meta1"]
    put(f"{ana.shared}/early", "early"), given(ana.in_sync(), "no acknowledgment")
    m.stop(), shutil.copytree(m.home, f"{w.root}/old"), m.start(), given(m.ready(), "meta1")
    others = [c.add(name, "meta").start() for name in ("meta2", "meta3")]
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 60, 1), "the cluster did not gain its replicas")
    time.sleep(3)
    put(f"{ana.shared}/late", "late"), given(ana.in_sync() and ben.in_sync(), "no acknowledgment")
    for s in c.of("meta", "block", "gateway"):
        s.kill()
    shutil.rmtree(m.home), shutil.copytree(f"{w.root}/old", m.home)
    for s in others if CONTROL else ():
        s.start()
    time.sleep(1), m.start(), c.start("block", "gateway", wait=False), time.sleep(3)
    put(f"{ana.shared}/after", "after")
    acknowledged = ana.in_sync(25)
    say("acknowledged:", acknowledged, "meta1's /ready:", m.why(), "Ben has", tree(ben.shared))
    if acknowledged:
        ana.stop()
    for s in () if CONTROL else others:
        s.start()
    eventually(lambda: all(s.why() == 200 for s in c.of("meta")), 30), time.sleep(8)
    say([s.why() for s in c.of("meta")], c.admin("cluster", "status", check=False).stdout)
    say("Ben:", ben.in_sync(20), tree(ben.shared), ben.quarantine())
    files = tree(c.device("cy").shared)
    if acknowledged:
        say("Ana, on her return:", ana.start().in_sync(20), tree(ana.shared))
    return {"late", "after"} <= set(files), f"a new device has {files}"


play(story)
