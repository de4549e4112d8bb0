#!/usr/bin/env python3
"""docs/access.md: "Any other update leaves an administrator's `user disable` standing. Both hold after a restore".

Ana is on leave, deactivated at the provider, at the night's backup. The provider activates her. An administrator then disables her. The cluster is restored,
and the provider sends a routine update, which says `active: true` as it always does. CONTROL=1: the backup is taken after the disabling.
"""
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
    given(web.scim("PUT", path, person)[1]["active"], "she was not activated")
    c.must("user", "disable", "ana")
    given(web.scim("PUT", path, person | {"displayName": "Ana"})[1]["active"] is False, "an update enables her even before the restore")
    web.stop()
    if CONTROL:
        c.must("backup", world.backups)
    authority = c.keep_authority()
    c.lose()
    c = Cluster(world, "restored", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    web = Site(c)
    web.token = token
    given(web.scim("GET", path)[1]["active"] is False, "she is enabled by the restore itself")
    web.scim("PUT", path, person | {"displayName": "Ana B."})
    idp.be("ana")
    code, said = web.login(Device(world, "laptop", c.binary))
    return code != 0, f"after a routine update, the disabled user's `vouch login` exits {code}: {' '.join(said.split())[:80]}"


play(story)
