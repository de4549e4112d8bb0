#!/usr/bin/env python3
"""S2, B4. meta3 is down while Ana saves. After a power cut, meta1 and meta2 come back from copies made before that.
The cluster must say so, keep the blocks, and go on after `cluster recover`. CONTROL=1 keeps their disks."""
from oplib import *


def story(w):
    c = Cluster(w, "c", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, pair = c.device("ana"), [c["meta1"], c["meta2"]]
    put(ana.shared + "/early", "early"), need(ana.wait(), "no acknowledgment")
    for s in pair:
        s.stop(), shutil.copytree(s.home, s.home + ".old"), s.start(), need(s.ready(), s.name)
    c["meta3"].stop()
    put(ana.shared + "/late", "late"), need(ana.wait(), "no acknowledgment"), ana.stop()
    time.sleep(4)
    for s in c.of("meta", "block", "gateway"):
        s.kill()
    for s in () if CONTROL else pair:
        shutil.rmtree(s.home), os.rename(s.home + ".old", s.home)
    c.start("meta"), c.start("block", "gateway", wait=False)
    if not CONTROL:
        if not until(lambda: "has lost commits" in c.admin("cluster", "status").stderr, 60, 1):
            return False, "nothing says that commits are lost"
        need(until(lambda: c.admin("cluster", "recover", "--accept-loss") and all(s.why() == 200 for s in c.of("meta", "gateway")), 120, 3), "no recovery")
    need(ana.start().wait(), ana.said)
    files = tree(c.device("cy").shared)
    return files == {"early": "early", "late": "late"}, f"a new device has {files}"


main(story)
