#!/usr/bin/env python3
"""SI2, docs/access.md: an account's tie to its user "outlasts a new client id at the same issuer".

The sixth release ($VOUCH_V6) set the new client id, and everything is then upgraded. Nobody has signed in since, as laptops need not.
CONTROL=1: `signin set` is repeated after the upgrade.
"""
import os
import time

from harness import CONTROL, VOUCH, Cluster, Device, Provider, Site, given, play

OLD = os.environ.get("VOUCH_V6")


def story(world):
    given(OLD, "set VOUCH_V6 to the sixth release")
    c, idp = Cluster(world, "c", binary=OLD, metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "first")
    web, count = Site(c), iter(range(99))

    def gets_in(name, subject):
        idp.be(name, subject)
        return web.login(Device(world, f"laptop{next(count)}", c.binary))[0] == 0

    given(gets_in("ana", "account-1") and gets_in("ben", "account-2"), "the first sign-ins failed")
    c.must("user", "disable", "ben")
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "second")
    web.kill()
    for s in c.servers.values():
        s.stop()
        s.binary = c.binary = VOUCH
        given(s.start().ready(), f"{s.name} is not ready")
    web = Site(c)
    time.sleep(3)
    if CONTROL:
        c.must("signin", "set", "--issuer", idp.url, "--client-id", "second")
    other, leaver, ana = gets_in("ana", "account-3"), gets_in("benjamin", "account-2"), gets_in("ana", "account-1")
    word = lambda is_in: "gets in" if is_in else "is refused"
    return ana and not other and not leaver, f"another account named ana {word(other)} as Ana, the disabled Ben {word(leaver)} under a new name, and Ana herself {word(ana)}"


play(story)
