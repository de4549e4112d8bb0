#!/usr/bin/env python3
"""A device has pinned a recent directory of a colleague, and connects first after a restore. The directory comes back unpinned, and gives EIO offline.
`status` says only that the copy in quarantine is not needed.

CONTROL=1 has the colleague connect first.
"""
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "runbooks"))
from rblib import *


def story(w):
    c = Cluster(w, "cluster", metas=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    c.back_up()
    put(ana.shared + "/trip/cut.raw", os.urandom(9 << 20))
    settle(ana, ben)
    need(ben.cmd("evict", "shared").returncode == 0 and ben.cmd("pin", "shared/trip").returncode == 0, "evict or pin failed")
    ana.cmd("pause"), ben.cmd("pause")
    c.successor().load().open()
    for device in (ana, ben) if CONTROL else (ben, ana):
        device.cmd("resume")
        settle(device)
    settle(ben, ana)
    pinned = json.loads(ben.cmd("du", "shared/trip", "--json").stdout)[0]["pinned_bytes"]
    said = [p["message"] for p in ben.status()["problems"] or []]
    ben.cmd("pause")
    return pinned > 0 and ben.tree() == ana.tree(), f"{pinned} bytes are pinned; offline the file is {ben.tree()['trip/cut.raw']}; status said {said}"


main(story)
