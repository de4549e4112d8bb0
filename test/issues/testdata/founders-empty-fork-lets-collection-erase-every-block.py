#!/usr/bin/env python3
"""B16, B4, S6. A cluster is founded with one metadata server and grown to three. All three stop. meta1 is rebuilt from the settings that
`cluster init` wrote, and is up before the two others, whose disks are intact. Collection runs meanwhile. No saved file may be lost.
ACT=grow instead adds two metadata servers, as `cluster status` asks; ACT=rotate rotates; ACT=wait does nothing for 320 s.
CONTROL=1 starts the two others first."""
import os
import shutil
import time

from harness import CONTROL, Cluster, eventually, given, play, put, say

ACT = os.environ.get("ACT", "gc")


def story(w):
    c = Cluster(w, "c", metas=1, blocks=3)
    m, work = c["meta1"], os.urandom(1 << 20)
    shutil.copytree(m.home, f"{w.root}/spare")
    for s in c.of("block") if ACT == "wait" else ():
        text = open(f"{s.home}/server.toml").read()
        open(f"{s.home}/server.toml", "w").write('block.grace = "60s"\n' + text)
    c.start().must("folder", "create", "shared")
    ana = c.device("ana")
    others = [c.add(name, "meta").start() for name in ("meta2", "meta3")]
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 60, 1), "the cluster did not gain its replicas")
    put(f"{ana.shared}/work", work), given(ana.in_sync(), "no acknowledgment"), ana.stop()
    for s in c.of("meta"):
        s.kill()
    shutil.rmtree(m.home), shutil.copytree(f"{w.root}/spare", m.home)
    for s in others if CONTROL else ():
        s.start()
    time.sleep(2), m.start()
    if m.ready(10):
        time.sleep(3)
        if ACT == "wait":
            time.sleep(320)
        elif ACT == "grow":
            c.add("meta4", "meta").start(), c.add("meta5", "meta").start(), time.sleep(5)
        else:
            r = c.admin(*(("gc", "--grace", "0s") if ACT == "gc" else ("authority", "rotate")), check=False)
            say(r.returncode, (r.stdout + r.stderr)[:300])
    for s in () if CONTROL else others:
        s.start()
    time.sleep(12)
    say({s.name: s.why() for s in c.of("meta")})
    if "shared" not in c.must("folder", "list"):
        return False, f"the folder is gone; `cluster status` exits {c.admin('cluster', 'status', check=False).returncode}"
    r = c.admin("fsck", check=False)
    return "0 missing" in r.stdout, "fsck: " + (r.stdout + r.stderr).strip()


play(story)
