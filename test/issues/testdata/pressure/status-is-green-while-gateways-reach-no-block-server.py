#!/usr/bin/env python3
"""When saves queue for lack of block servers, `cluster status` says why, and `failing_servers` counts those that are cut off.

A firewall cuts both gateways off from the block servers. No save with content can be made or read. Each gateway's `/ready` says
so, but `cluster status` calls every server ok and exits 0, and every `vouch_problems` is 0, so no alert fires.

CONTROL=1 cuts them off from the metadata servers too, which is reported. GATEWAYS=1 cuts only one.
"""
import os
import time

from harness import CONTROL, Network, dash, play, say, spread, text


def story(world):
    c = spread(world, 2, shards=2)
    a, cut = c.devices[0], c.of("gateway")[:int(os.environ.get("GATEWAYS", 2))]
    [g.link.cut(c.of("block") + c.of("meta") * CONTROL) for g in cut]
    dash(f"echo work > {a.shared}/f")
    say("wait:", text(a.vouch("wait", "--timeout", os.environ.get("WAIT", "25") + "s", check=False))[:300]); time.sleep(6)
    say("/ready:", [g.why() for g in cut])
    r = c.admin("cluster", "status", check=False); say(text(r))
    return r.returncode == 1, f"with {len(cut)} of 2 gateways cut off from every block server, `cluster status` exits {r.returncode}, and vouch_problems adds up to {c.of('meta')[0].metric('vouch_problems'):.0f}"


play(story, kind=Network, in_memory=True)
