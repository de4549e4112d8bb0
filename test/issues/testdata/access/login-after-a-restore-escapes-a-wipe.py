#!/usr/bin/env python3
"""docs/access.md: "The login is refused while a wipe is outstanding". A laptop logs in again after a backup, which is then restored.
It is ordered wiped, and Ana logs in on it before its client has run.

CONTROL=1: the backup comes after the second login.
"""
from harness import CONTROL, Cluster, Device, Provider, Site, given, play


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web, ana = Site(c), Device(world, "ana", c.binary)
    idp.be("ana")
    given(web.login(ana)[0] == 0, "the first login failed")
    name = next(r["name"] for r in c.rows("user", "show", "ana") if r["kind"] == "device")
    c.must("backup", world.backups)
    given(web.login(ana)[0] == 0, "the second login failed")
    if CONTROL:
        c.must("backup", world.backups)
    authority = c.keep_authority()
    web.kill(), c.lose()
    c = Cluster(world, "r", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    c.must("device", "revoke", name, "--wipe")
    code, said = Site(c).login(ana)
    return code != 0, f"the login exits {code}: {' '.join(said.split())[:150]}. The wipe: {c.must('device', 'wipes', name).strip()}"


play(story)
