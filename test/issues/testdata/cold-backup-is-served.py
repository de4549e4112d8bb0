#!/usr/bin/env python3
"""Every metadata and block server is put back from a copy made while the cluster was stopped. Gateways have nothing to put back.
The cluster must serve unaided, and a device send its later work again. CONTROL=1 keeps the disks."""
import os
import shutil
import time

from harness import CONTROL, Cluster, given, play, put, tree


def story(w):
    c = Cluster(w, "c", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, stores = c.device("ana"), c.of("meta", "block")

    def while_stopped(do):
        given(ana.in_sync(), "no acknowledgment"), ana.stop(), time.sleep(2)
        for s in c.of("gateway", "block", "meta"):
            s.stop()
        for s in stores:
            do(s.home)
        c.start("meta"), c.start("block", "gateway", wait=False)
        return ana.start().in_sync()

    put(f"{ana.shared}/early", "early")
    given(while_stopped(lambda home: shutil.copytree(home, f"{home}.old")), ana.said)
    put(f"{ana.shared}/late", "late")
    if not while_stopped(lambda home: CONTROL or (shutil.rmtree(home), os.rename(f"{home}.old", home))):
        return False, "the cluster does not serve: " + c.admin("cluster", "status", check=False).stderr.strip()
    files = tree(c.device("cy").shared)
    return files == {"early": "early", "late": "late"}, f"a new device has {files}"


play(story)
