#!/usr/bin/env python3
"""A device has pinned a recent directory of a colleague, and connects first after a restore. The directory comes back unpinned, and gives EIO offline.
`status` says only that the copy in quarantine is not needed.

CONTROL=1 has the colleague connect first.
"""
import json
import os

from harness import CONTROL, Cluster, given, play, put, settle


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    c.back_up()
    put(f"{ana.shared}/trip/cut.raw", os.urandom(9 << 20))
    settle(ana, ben)
    given(ben.vouch("evict", "shared", check=False).returncode == 0 and ben.vouch("pin", "shared/trip", check=False).returncode == 0, "evict or pin failed")
    ana.vouch("pause", check=False), ben.vouch("pause", check=False)
    c.successor().load().open()
    for device in (ana, ben) if CONTROL else (ben, ana):
        device.vouch("resume", check=False)
        settle(device)
    settle(ben, ana)
    pinned = json.loads(ben.vouch("du", "shared/trip", "--json", check=False).stdout)[0]["pinned_bytes"]
    said = [p["message"] for p in ben.status()["problems"] or []]
    ben.vouch("pause", check=False)
    return pinned > 0 and ben.tree() == ana.tree(), f"{pinned} bytes are pinned; offline the file is {ben.tree()['trip/cut.raw']}; status said {said}"


play(story)
