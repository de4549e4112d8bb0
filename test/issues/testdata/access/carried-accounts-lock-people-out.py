#!/usr/bin/env python3
"""The provider gives each client its own subjects. Ana has signed in, and the application is then registered anew. Her address is verified. She must still get in.

HOW=upgrade: the provider says that it has only pairwise subjects. The sixth release ($VOUCH_V6) set the new client id. After the upgrade, the SCIM token is replaced.
HOW=old-admin: the same provider and new servers, but the administrator's own `vouch` is the sixth release.
HOW=both: all programs are new, and the provider lists both kinds of subject.
CONTROL=1: the token is not replaced; the administrator is upgraded; only pairwise is listed.
"""
import http.server
import os

from harness import CONTROL, VOUCH, Cluster, Device, Provider, Site, given, play

HOW = os.environ.get("HOW", "upgrade")
KINDS = ["public", "pairwise"] if HOW == "both" and not CONTROL else ["pairwise"]


class Pairwise(http.server.ThreadingHTTPServer):
    def __init__(self, address, handler):
        class Handler(handler):
            def answer(self, value, *a, **k):
                super().answer(value | ({"subject_types_supported": KINDS} if "issuer" in value else {}), *a, **k)

        super().__init__(address, Handler)
OLD = os.environ.get("VOUCH_V6")


def story(world):
    given(OLD, "set VOUCH_V6 to the sixth release")
    http.server.ThreadingHTTPServer = Pairwise
    c, idp = Cluster(world, "c", binary=OLD if HOW == "upgrade" else VOUCH, metas=1, shards=1).start(), Provider()

    def login(client):
        idp.claims = {"sub": "ana-at-" + client, "preferred_username": "ana@studio.test", "email": "ana@studio.test", "email_verified": True}
        web = Site(c)
        outcome = web.login(Device(world, client, c.binary))
        web.kill()
        return outcome

    c.must("signin", "set", "--issuer", idp.url, "--client-id", "first")
    c.must("signin", "scim")
    c.must("user", "add", "ana@studio.test")
    given(login("first")[0] == 0, "the first login failed")
    if HOW == "old-admin" and not CONTROL:
        c.binary = OLD
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "second")
    c.binary = VOUCH
    if HOW == "upgrade":
        for s in c.servers.values():
            s.stop()
            s.binary = VOUCH
            given(s.start().ready(), f"{s.name} is not ready")
        if not CONTROL:
            c.must("signin", "scim")
    code, said = login("second")
    return code == 0, "Ana got in" if code == 0 else "Ana is locked out: " + " ".join(said.split())


play(story)
