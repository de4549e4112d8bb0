#!/usr/bin/env python3
"""docs/access.md: a login is refused "if the name is now another machine's".

Ana's old laptop, still on the sixth release ($VOUCH_V6), was revoked, and its replacement has its name. She is disabled and enabled, as after a password reset,
and runs `vouch login` on both, the old one first. The replacement must get back in.
CONTROL=1: the old laptop has this release.
"""
import os

from harness import CONTROL, VOUCH, Cluster, Device, Provider, Site, given, laptop, play, settle

OLD = os.environ.get("VOUCH_V6")


def story(world):
    given(OLD, "set VOUCH_V6 to the sixth release")
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web = Site(c)
    c.must("user", "add", "ana")
    c.must("folder", "create", "shared")
    c.must("member", "add", "shared", "user:ana")
    old = Device(world, "old", VOUCH if CONTROL else OLD)
    old.enrol(c.must("device", "add", "ana-laptop", "--user", "ana"))
    settle(old.start())
    old.stop()
    c.must("device", "revoke", "ana-laptop")
    new = laptop(c, "ana-laptop", "ana", home="new")
    c.must("user", "disable", "ana"), c.must("user", "enable", "ana")
    idp.be("ana")
    took, (code, said) = web.login(old)[0] == 0, web.login(new)
    return not took and code == 0, f"the old laptop {'took the name' if took else 'was refused'}, and the replacement {'got in' if code == 0 else 'is refused: ' + said.strip().splitlines()[-1]}"


play(story)
