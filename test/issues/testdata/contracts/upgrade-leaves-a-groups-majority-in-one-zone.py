#!/usr/bin/env python3
"""A cluster of the sixth release ($VOUCH_V6) has metadata servers in "london", "London", "paris" and "berlin", and is upgraded one server at a time.

It has three zones, so its groups must be spread over them, and saves must go on without London.
CONTROL=1: after the upgrade, `server undrain` of an active gateway has the groups assigned again.
"""
import os
import time

from harness import CONTROL, VOUCH, Cluster, eventually, given, play, put, say

ZONES = dict(meta1="london", meta2="London", meta3="paris", meta4="berlin", block1="london", block2="paris", block3="berlin", gateway1="paris", gateway2="berlin")


OLD = os.environ.get("VOUCH_V6")


def story(world):
    given(OLD, "set VOUCH_V6 to the sixth release")
    c = Cluster(world, "c", zones=ZONES, metas=4, blocks=3, gateways=2, shards=4, binary=OLD).start()
    folders = [f"f{i}" for i in range(4)]
    for folder in folders:
        c.must("folder", "create", folder)
    ana = c.device("ana", *folders)
    c.binary = VOUCH
    for s in c.servers.values():
        s.stop()
        s.binary = VOUCH
        given(s.start().ready(), f"{s.name} is not ready")
    if CONTROL:
        time.sleep(5)
        c.must("server", "undrain", "gateway1")
    eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, int(os.environ.get("PATIENCE", 25)), 1)
    time.sleep(8)
    r = c.admin("cluster", "status", check=False)
    say(f"cluster status exits {r.returncode}:", *[line for line in (r.stdout + r.stderr).splitlines() if "share" in line])
    for name in "meta1", "meta2", "block1":
        c[name].kill()
    for folder in folders:
        put(f"{ana.mount}/{folder}/note.txt", "saved without London\n")
    if ana.in_sync(15):
        return True, "saves went on without London"
    return False, f"the upgrade moved no replica, and without London saves stop, though Paris and Berlin are up: {' '.join(ana.said.split())}"


play(story)
