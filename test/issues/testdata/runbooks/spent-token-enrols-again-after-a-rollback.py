#!/usr/bin/env python3
"""A token works once. CHANGELOG.md: unused device tokens "at a recovery or a rollback" are cancelled.

The servers go back to before Ben used his token. Ana's laptop notices and raises the alarm. Then another machine presents that token.
CONTROL=1: the servers only restart.
"""
import json

from harness import CONTROL, VOUCH, Cluster, Device, eventually, given, play, put, settle


def story(w):
    c = Cluster(w, "c", shards=1).start()
    c.must("folder", "create", "shared")
    ana, token = c.device("ana"), c.must("device", "add", "ben", "--write", "shared")
    c.back_up(), c.snapshot()
    Device(w, "ben", VOUCH).enrol(token)
    put(f"{ana.shared}/script", "the ending"), settle(ana)
    if CONTROL:
        c.stop_all(), c.start()
    else:
        c.roll_back()
        given(eventually(lambda: json.loads(c.admin("cluster", "status", "--json", check=False).stdout)["counts"]["rollbacks"], 40, 1), "no alarm")
    settle(ana), c.must("decisions", "repeat")
    other = Device(w, "other", VOUCH)
    r = other.vouch("enrol", token, "--mount", other.mount, check=False)
    if r.returncode:
        return True, r.stderr.strip()
    other.start().in_sync(15)
    return False, f"after the alarm `rollbacks` and `decisions repeat`, the spent token enrolled a second machine, which has {other.tree()}"


play(story)
