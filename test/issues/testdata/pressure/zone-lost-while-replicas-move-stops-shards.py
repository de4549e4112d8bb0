#!/usr/bin/env python3
"""With three zones, saves go on after the loss of any one, and servers join and drain by themselves.

A metadata server of zone a is being replaced by another in that zone. A group promotes the new voter before it removes the old,
so for a while two of its four are in zone a. If that zone is lost then, the group has no majority until the zone returns.

CONTROL=1 loses the zone after the drain has ended.
"""
from core import *

F = [f"f{i}" for i in range(16)]


def main():
    zones = {f"{k}{i + 1}": "abc"[i] for i in range(3) for k in ("meta", "block", "gateway")}
    with Rig(2, zones=zones, blocks=3, gateways=3, shards=16, folders=F) as c:
        a, b = c.devs
        add_server(c, "meta4", "meta", "a"); zones["meta4"] = "a"; time.sleep(3)
        zone = [s for s in c.servers if zones[s.name] == "a"]
        drain = threading.Thread(target=lambda: c.admin("server", "drain", "meta1", limit=25)); drain.start()
        wide = lambda: [g["group"] for g in json.loads(c.admin("cluster", "status", "--json").stdout)["groups"] if len(g["voters"] or []) == 4]
        if CONTROL: drain.join()
        else: assert until(wide, 10, 0) is not None, "the move was missed"
        [s.send(signal.SIGKILL) for s in zone]; time.sleep(2)
        [sh(f"echo x > {a.mount}/{f}/work") for f in F]
        late = lambda: [f for f in F if not os.path.exists(f"{b.mount}/{f}/work")]
        until(lambda: not late(), 20); say(text(c.admin("cluster", "status"))[-500:])
        return not late(), f"20 s after the loss of one zone of three, {len(late())} of {len(F)} folders take no saves"


verdict(main)
