#!/usr/bin/env python3
"""docs/access.md: at `remove-admin`, the SCIM token that they made "ends, and the command says so".

The servers have gone back past a `signin set`. The first command afterwards removes Ana. It ends her token, and then hands back the
lost settings, which have that token. CONTROL=1: the servers only restart.
"""
from harness import CONTROL, USER, Cluster, Provider, Site, given, play


def story(w):
    c, idp = Cluster(w, "c", shards=1).start(), Provider()
    c.must("add-admin", "ana", f"{w.root}/ana-admin")
    token = c.must("signin", "scim", admin=f"{w.root}/ana-admin")
    c.snapshot()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    (c.stop_all(), c.start()) if CONTROL else c.roll_back()
    r = c.admin("remove-admin", "ana", check=False)
    given(r.returncode == 0, r.stderr)
    c.must("decisions", "repeat")
    web = Site(c)
    web.token = token
    status = web.scim("POST", "/Users", {"schemas": [USER], "userName": "newcomer"})[0]
    return status == 401, f"`remove-admin` said {' '.join((r.stdout + r.stderr).split())!r}, and a request with her token is answered {status}"


play(story)
