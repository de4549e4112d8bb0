#!/usr/bin/env python3
"""SCIM has made the user ana, with her account's id and address. She has not signed in. Another account, with another id
and address, has chosen "ana" as its preferred_username. CONTROL=1: Ana has signed in before."""
from harness import CONTROL, VOUCH, Device, Provider, Site, given, holding, play, put, settle, small


def story(w):
    c, idp = small(w), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web = Site(c)
    web.token = c.must("signin", "scim")
    user = {"schemas": ["urn:ietf:params:scim:schemas:core:2.0:User"], "userName": "ana", "externalId": "account-1", "active": True, "emails": [{"value": "ana@studio.example", "primary": True}]}
    given(web.scim("POST", "/Users", user)[0] == 201, "SCIM failed")
    c.must("member", "add", "shared", "user:ana")
    ben = c.device("ben")
    put(f"{ben.shared}/payroll.csv", "SECRET"), settle(ben)

    def login(name, subject):
        idp.be("ana", subject), idp.claims.update(email=name + "@studio.example", email_verified=True)
        d = Device(w, name, VOUCH)
        return web.login(d)[0] == 0 and d

    CONTROL and login("ana", "account-1")
    other = login("other", "account-2")
    reads = other and other.start().in_sync(20) and holding(other.mount, "SECRET")
    return not reads, f"the other account reads Ana's folder, and Ana is {'let in' if login('ana', 'account-1') else 'refused'}" if reads else "the other account got nothing"


play(story)
