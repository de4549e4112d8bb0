#!/usr/bin/env python3
"""Ana's account is tied to her user. Her ID token has her name, and an address with no email_verified, as Entra's has.
The provider's UserInfo refuses the access token, or is on a host out of reach. Nothing is needed from it.

CONTROL=1: UserInfo answers.
"""
import http.server

from harness import CONTROL, Cluster, Device, Provider, Site, given, play


class WithUserInfo(http.server.ThreadingHTTPServer):
    works = True

    def __init__(self, address, handler):
        class Handler(handler):
            def answer(self, value, *a, **k):
                if self.path == "/info":
                    return super().answer({"sub": "sub-ana"}) if WithUserInfo.works else super().answer({"error": "invalid_token"}, 401)
                super().answer(value | ({"userinfo_endpoint": value["issuer"] + "/info"} if "issuer" in value else {}), *a, **k)

        super().__init__(address, Handler)


def story(world):
    http.server.ThreadingHTTPServer = WithUserInfo
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch", "--user-claim", "preferred_username")
    web = Site(c)
    idp.be("ana")
    idp.claims["email"] = "ana@studio.test"
    given(web.login(Device(world, "first", c.binary))[0] == 0, "the first login failed")
    WithUserInfo.works = CONTROL
    code, said = web.login(Device(world, "second", c.binary))
    return code == 0, "Ana got in" if code == 0 else "Ana is locked out: " + " ".join(said.split())


play(story)
