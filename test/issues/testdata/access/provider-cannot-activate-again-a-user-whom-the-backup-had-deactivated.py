#!/usr/bin/env python3
"""docs/access.md: when the provider "Activates them again", Vouch "Enables them", and that holds after a restore.

Ana is on leave, deactivated at the provider, at the night's backup. The provider activates her. The restore forgets that, as it does all that gives access,
and the provider activates her again. No administrator has ever disabled her. CONTROL=1: the provider does not activate her before the restore.
"""
import time

from harness import CONTROL, USER, Cluster, Device, Provider, Site, given, play


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web = Site(c)
    web.token = token = c.must("signin", "scim")
    person = {"schemas": [USER], "userName": "ana", "externalId": "sub-ana", "active": True}
    path = "/Users/" + web.scim("POST", "/Users", person)[1]["id"]
    given(web.scim("PUT", path, person | {"active": False})[1]["active"] is False, "she was not deactivated")
    c.must("backup", world.backups)
    if not CONTROL:
        given(web.scim("PUT", path, person)[1]["active"], "she was not activated")
    time.sleep(4)  # The decision reaches the backups.
    web.stop()
    authority = c.keep_authority()
    c.lose()
    c = Cluster(world, "restored", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    web = Site(c)
    web.token = token
    answers = [web.scim("PUT", path, person)[0] for _ in range(3)]
    idp.be("ana")
    code, said = web.login(Device(world, "laptop", c.binary))
    return code == 0, f"the provider activated Ana three times and was answered {answers}; her `vouch login` exits {code}: {' '.join(said.split())[-80:]}"


play(story)
