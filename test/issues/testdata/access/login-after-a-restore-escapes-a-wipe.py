#!/usr/bin/env python3
"""docs/signin.md: "The login is refused while a wipe is outstanding". A laptop logs in again after a backup, which is then restored.
It is ordered wiped, and Ana logs in on it before its client has run.

CONTROL=1: the backup comes after the second login.
"""
from people import *


def story(world):
    c, idp = small(world).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web, ana = Site(c), Device(world, "ana", c.binary)
    idp.be("ana")
    need(web.login(ana)[0] == 0, "the first login failed")
    name = next(r["name"] for r in rows(c, "user", "show", "ana") if r["kind"] == "device")
    c.must("backup", world.backups)
    need(web.login(ana)[0] == 0, "the second login failed")
    if CONTROL:
        c.must("backup", world.backups)
    authority = c.keep_authority()
    web.kill(), c.lose()
    c = small(world, "r", backup=world.backups, authority=authority).load().open()
    c.must("device", "revoke", name, "--wipe")
    code, said = Site(c).login(ana)
    return code != 0, f"the login exits {code}: {' '.join(said.split())[:150]}. The wipe: {c.must('device', 'wipes', name).strip()}"


main(story)
