#!/usr/bin/env python3
"""When saves queue for lack of block servers, `cluster status` says why, and `failing_servers` counts those that are cut off.

A firewall cuts both gateways off from the block servers. No save with content can be made or read. Each gateway's `/ready` says
so, but `cluster status` calls every server ok and exits 0, and every `vouch_problems` is 0, so no alert fires.

CONTROL=1 cuts them off from the metadata servers too, which is reported. GATEWAYS=1 cuts only one.
"""
from core import *


def main():
    with Rig(2, shards=2) as c:
        a, cut = c.devs[0], c.gateways[:int(os.environ.get("GATEWAYS", 2))]
        [g.cut(c.blocks + c.metas * CONTROL) for g in cut]
        sh(f"echo work > {a.shared}/f")
        say("wait:", text(a.cmd("wait", "--timeout", os.environ.get("WAIT", "25") + "s"))[:300]); time.sleep(6)
        say("/ready:", [ready(g) for g in cut])
        r = c.admin("cluster", "status"); say(text(r))
        return r.returncode == 1, f"with {len(cut)} of 2 gateways cut off from every block server, `cluster status` exits {r.returncode}, and vouch_problems adds up to {metric(c.metas[0], 'vouch_problems'):.0f}"


verdict(main)
