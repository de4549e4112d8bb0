#!/usr/bin/env python3
"""A removed administrator is refused for good. docs/access.md: "Removing an administrator revokes their tokens", and
`remove-admin` names what they added that stays.

Eve made the SCIM token, and is removed as an administrator. With that token she puts her ordinary account in the console's
administrators' group, and makes a change there. CONTROL=1: the token is replaced after the removal.
"""
import time

from harness import CONTROL, USER, Browser, Cluster, Provider, Site, given, play


def story(world):
    c, idp, eve = Cluster(world, "c", metas=1, shards=1).start(), Provider(), f"{world.root}/eve-admin"
    c.must("group", "add", "IT")
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch", "--administrators", "IT")
    c.must("add-admin", "eve", eve)
    web, console = Site(c), Site(c, "console")
    web.token = c.must("signin", "scim", admin=eve)
    account = web.scim("POST", "/Users", {"schemas": [USER], "userName": "eve"})[1]["id"]
    group = web.scim("GET", "/Groups")[1]["Resources"][0]["id"]
    removal = c.admin("remove-admin", "eve", check=False)
    if "scim" in (removal.stdout + removal.stderr).lower():
        return True, "`remove-admin` tells of the SCIM token"
    given(removal.returncode == 0, removal.stderr)
    if CONTROL:
        c.must("signin", "scim")
    time.sleep(3)
    status, _ = web.patch("/Groups/" + group, {"op": "add", "path": "members", "value": [{"value": account}]})
    idp.be("eve")
    browser = Browser()
    browser.go(console.url + "/signin")
    browser.go(console.url + "/folder", {"do": "create", "name": "made-by-eve"})
    changed = "made-by-eve" in c.must("folder", "list")
    return not changed, f"`remove-admin` said nothing of Eve's SCIM token. It was then answered {status}, and she {'is an administrator of the console' if changed else 'stays out'}"


play(story)
