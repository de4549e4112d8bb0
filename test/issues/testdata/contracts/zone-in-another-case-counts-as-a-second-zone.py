#!/usr/bin/env python3
"""Two block servers stand in London. The plan says zone = "london" for one, and "London" (or, with ZONE="london ", a trailing space) for the other.

Nothing warns, and the two count as two zones. While the other zones are away, a save is acknowledged with both copies in London,
and is lost with London. It would be right to read the two as one, or to refuse the plan or warn of it.
"""
import json
import os
import re
import subprocess

from harness import CONTROL, VOUCH, Cluster, Device, eventually, given, play, put, say

SPELLING = "london" if CONTROL else os.environ.get("ZONE", "London")
ZONES = dict(meta1="london", meta2="paris", meta3="berlin", block1="london", block2=SPELLING, block3="paris", block4="berlin", gateway1="paris", gateway2="berlin")


class Noticed(Exception):
    pass


class Planned(Cluster):
    def must(self, *a, **k):
        if a[:2] != ("cluster", "init"):
            return super().must(*a, **k)
        plan = re.sub(r'(?s)(name = "(\w+)".*?zone = )"z\d"', lambda m: m[1] + json.dumps(ZONES[m[2]]), open(a[2]).read())
        with open(a[2], "w") as f:
            f.write(plan)
        r = self.admin(*a, check=False)
        if "zone" in r.stdout + r.stderr and "london" in (r.stdout + r.stderr).lower():
            raise Noticed(r.stderr.strip())
        given(r.returncode == 0, r.stderr)


def story(world):
    try:
        c = Planned(world, "c", blocks=4, gateways=2).start()
    except Noticed as said:
        return True, f"cluster init said: {said}"
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 40, 1), "the cluster is not healthy")
    say("cluster init said nothing of zones, and cluster status exits 0")
    c["block3"].kill(), c["block4"].kill()
    data = os.urandom(1 << 20)
    put(f"{ana.shared}/scene.bin", data)
    if not ana.in_sync(15):
        return True, "with only London left, the save waited"
    say("the save was acknowledged with only London's block servers up")
    ana.kill()
    c["block1"].kill(), c["block2"].kill(), c["meta1"].kill()
    for gateway in c.of("gateway"):  # Their memory would serve the block for a while.
        gateway.kill(), gateway.start()
    c["block3"].start(), c["block4"].start()
    c["block3"].ready(15), c["block4"].ready(15)
    given(all(gateway.ready(30) for gateway in c.of("gateway")), "the gateways are not ready")
    ben = Device(world, "ben", VOUCH)
    ben.enrol(c.must("device", "add", "ben", "--write", "shared"))
    ben.start()
    ben.in_sync(10)
    got = subprocess.run(["timeout", "-s", "KILL", "30", "cat", f"{ben.shared}/scene.bin"], capture_output=True)
    return False, f"with {SPELLING!r} beside 'london', a save was acknowledged in one zone; after London's loss a colleague reads {len(got.stdout)} of {len(data)} bytes {got.stderr.decode().rpartition(':')[2].strip()}"


play(story)
