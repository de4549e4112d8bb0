#!/usr/bin/env python3
"""S2, B4. meta3 is down while Ana saves. After a power cut, meta1 and meta2 come back from copies made before that.
The cluster must say so, keep the blocks, and go on after `cluster recover`. CONTROL=1 keeps their disks."""
import os
import shutil
import time

from harness import CONTROL, Cluster, eventually, given, play, put, tree


def story(w):
    c = Cluster(w, "c", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, pair = c.device("ana"), [c["meta1"], c["meta2"]]
    put(f"{ana.shared}/early", "early"), given(ana.in_sync(), "no acknowledgment")
    for s in pair:
        s.stop(), shutil.copytree(s.home, f"{s.home}.old"), s.start(), given(s.ready(), s.name)
    c["meta3"].stop()
    put(f"{ana.shared}/late", "late"), given(ana.in_sync(), "no acknowledgment"), ana.stop()
    time.sleep(4)
    for s in c.of("meta", "block", "gateway"):
        s.kill()
    for s in () if CONTROL else pair:
        shutil.rmtree(s.home), os.rename(f"{s.home}.old", s.home)
    c.start("meta"), c.start("block", "gateway", wait=False)
    if not CONTROL:
        if not eventually(lambda: "has lost commits" in c.admin("cluster", "status", check=False).stderr, 60, 1):
            return False, "nothing says that commits are lost"
        given(eventually(lambda: c.admin("cluster", "recover", "--accept-loss", check=False) and all(s.why() == 200 for s in c.of("meta", "gateway")), 120, 3), "no recovery")
    given(ana.start().in_sync(), ana.said)
    files = tree(c.device("cy").shared)
    return files == {"early": "early", "late": "late"}, f"a new device has {files}"


play(story)
