#!/usr/bin/env python3
"""`freeze` stops a device's commits until an administrator thaws it, and the device cannot approve its own work.

Ana's laptop is frozen, with 40 of a colleague's files scrambled in its queue. Her account is suspended at the provider and
activated again, as after a password reset. She runs `vouch login`, as docs/access.md says. No administrator does anything.
CONTROL=1: she runs `vouch login` without the suspension.
"""
import time

from harness import CONTROL, USER, Cluster, Device, Provider, Site, dash, given, play, say, settle, tree


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web = Site(c)
    web.token = c.must("signin", "scim")
    account = "/Users/" + web.scim("POST", "/Users", {"schemas": [USER], "userName": "ana", "active": True})[1]["id"]
    c.must("folder", "create", "shared")
    c.must("member", "add", "shared", "user:ana")
    ben, ana = c.device("ben"), Device(world, "ana", c.binary)
    idp.be("ana")
    given(web.login(ana)[0] == 0, "the first login failed")
    dash("for i in $(seq 40); do echo good work $i > shot$i.txt; done", ben.shared, check=False)
    settle(ben, ana.start())
    good, name = tree(ben.shared), next(r["name"] for r in c.rows("user", "show", "ana") if r["kind"] == "device")
    c.must("device", "freeze", name)
    time.sleep(6)
    dash("for f in shot*; do echo scrambled > $f; done", ana.shared, check=False)
    time.sleep(3)
    given(tree(ben.shared) == good, "the freeze did not hold")
    for active in () if CONTROL else (False, True):
        given(web.patch(account, {"op": "replace", "value": {"active": active}})[0] == 200, "SCIM failed")
    code, said = web.login(ana)
    say("login:", code, " ".join(said.split()))
    ana.stop()
    ana.start()
    ana.in_sync(15)
    settle(ben)
    ruined = sum(good[k] != v for k, v in tree(ben.shared).items())
    thawed = "thaw" in c.must("audit")
    return not ruined, f"{ruined} of Ben's 40 files were replaced by the frozen laptop's queue, and the audit log has {'a' if thawed else 'no'} thaw"


play(story)
