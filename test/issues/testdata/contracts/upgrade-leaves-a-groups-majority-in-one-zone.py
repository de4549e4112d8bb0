#!/usr/bin/env python3
"""A cluster of the sixth release ($VOUCH_V6) has metadata servers in "london", "London", "paris" and "berlin", and is upgraded one server at a time.

It has three zones, so its groups must be spread over them, and saves must go on without London.
CONTROL=1: after the upgrade, `server undrain` of an active gateway has the groups assigned again.
"""
from oplib import *

ZONES = dict(meta1="london", meta2="London", meta3="paris", meta4="berlin", block1="london", block2="paris", block3="berlin", gateway1="paris", gateway2="berlin")


class Planned(Cluster):
    def must(self, *a, **k):
        if a[:2] == ("cluster", "init"):
            plan = re.sub(r'(?s)(name = "(\w+)".*?zone = )"z\d"', lambda m: m[1] + json.dumps(ZONES[m[2]]), open(a[2]).read())
            with open(a[2], "w") as f:
                f.write(plan)
        return super().must(*a, **k)
OLD = os.environ.get("VOUCH_V6")


def story(world):
    need(OLD, "set VOUCH_V6 to the sixth release")
    c = Planned(world, "c", metas=4, blocks=3, gateways=2, shards=4, binary=OLD).start()
    folders = [f"f{i}" for i in range(4)]
    for folder in folders:
        c.must("folder", "create", folder)
    ana = c.device("ana", *folders)
    c.binary = VOUCH
    for s in c.servers.values():
        s.stop()
        s.binary = VOUCH
        need(s.start().ready(), f"{s.name} is not ready")
    if CONTROL:
        time.sleep(5)
        c.must("server", "undrain", "gateway1")
    until(lambda: c.admin("cluster", "status").returncode == 0, int(os.environ.get("PATIENCE", 25)), 1)
    time.sleep(8)
    r = c.admin("cluster", "status")
    say(f"cluster status exits {r.returncode}:", *[line for line in (r.stdout + r.stderr).splitlines() if "share" in line])
    for name in "meta1", "meta2", "block1":
        c[name].kill()
    for folder in folders:
        put(f"{ana.mount}/{folder}/note.txt", "saved without London\n")
    if ana.wait(15):
        return True, "saves went on without London"
    return False, f"the upgrade moved no replica, and without London saves stop, though Paris and Berlin are up: {' '.join(ana.said.split())}"


main(story)
