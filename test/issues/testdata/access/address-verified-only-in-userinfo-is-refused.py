#!/usr/bin/env python3
"""docs/access.md: a first sign-in needs "such an address verified". The provider has verified Ana's, and says so at its UserInfo endpoint,
where OpenID Connect puts the claims of the scope `email` in this flow. Its ID token has her name and address, but no `email_verified`.

CONTROL=1: the ID token has no name either, so UserInfo is asked.
"""
import http.server

from harness import CONTROL, Cluster, Device, Provider, Site, play

INFO = {"sub": "account-1", "preferred_username": "ana@studio.test", "email": "ana@studio.test", "email_verified": True}


class WithUserInfo(http.server.ThreadingHTTPServer):
    def __init__(self, address, handler):
        class Handler(handler):
            def answer(self, value, *a, **k):
                super().answer(value | ({"userinfo_endpoint": value["issuer"] + "/userinfo"} if "issuer" in value else {}), *a, **k)

            def do_GET(self):
                self.answer(INFO) if self.path == "/userinfo" else super().do_GET()

        super().__init__(address, Handler)


def story(world):
    http.server.ThreadingHTTPServer = WithUserInfo
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    c.must("user", "add", INFO["email"])
    idp.claims = {k: INFO[k] for k in (["sub"] if CONTROL else ["sub", "preferred_username", "email"])}
    code, said = Site(c).login(Device(world, "ana", c.binary))
    return code == 0, "Ana got in" if code == 0 else "Ana, whose address is verified, is refused: " + " ".join(said.split())


play(story)
