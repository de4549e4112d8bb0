#!/usr/bin/env python3
"""docs/access.md: being disabled "ends ... the unused tokens and farm tokens that the person made" in the console.

A farm token is made under Ana's account, which is then disabled. `token list` calls it revoked. She is enabled again, which is also
how a user is given to another account. CONTROL=1: she stays disabled.
"""
import html
import re

from harness import CONTROL, Browser, Cluster, Device, Provider, Site, given, play, put, settle, tree


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("user", "add", "ana"), c.must("group", "add", "IT", "ana"), c.must("group", "add", "farm")
    c.must("folder", "create", "shared"), c.must("member", "add", "shared", "group:farm")
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch", "--administrators", "IT")
    ben, console, browser = c.device("ben"), Site(c, "console"), Browser()
    put(f"{ben.shared}/script", "the ending"), settle(ben)
    idp.be("ana")
    given(browser.go(console.url + "/signin")[0] == 200, "Ana could not sign in")
    form, fields = re.search(r'<form[^>]*action="/farm".*?</form>', browser.go(console.url + "/group?name=farm")[1], re.S), {}
    for tag in re.findall(r"<input[^>]*>", form[0]):
        name, value = re.search(r'name="([^"]*)"', tag), re.search(r'value="([^"]*)"', tag)
        if name:
            fields[name[1]] = html.unescape(value[1]) if value else "7d"
    token = max(re.findall(r"[\w.-]{100,}", browser.go(console.url + "/farm", fields)[1]), key=len)
    c.must("user", "disable", "ana")
    listed = c.must("token", "list")
    given("revoked" in listed, listed)
    if not CONTROL:
        c.must("user", "enable", "ana")
    node = Device(world, "node", c.binary)
    r = node.vouch("enrol", token, "--mount", node.mount, check=False)
    if r.returncode:
        given("revoked" in r.stderr, r.stderr)
        return True, r.stderr.strip()
    node.start().in_sync(15)
    return False, f"`token list` had called it revoked, and the token then enrolled a machine, which has {tree(node.shared)}"


play(story)
