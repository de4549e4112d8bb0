#!/usr/bin/env python3
"""A revoked laptop "starts afresh, so that signing in gives back nothing that was granted to the device alone" (login/server.go),
and "a reused device name starts afresh".

Ana's laptop is revoked and ordered wiped. Its replacement takes its name, and alone is granted the folder `vault`.
Ana then runs `vouch login` on the old laptop. CONTROL=1: the replacement has another name.
"""
from harness import CONTROL, Cluster, Provider, Site, eventually, given, laptop, play, put, read, say, settle


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    web = Site(c)
    c.must("user", "add", "ana")
    c.must("folder", "create", "shared", "vault")
    c.must("member", "add", "shared", "user:ana")
    boss, old = c.device("boss", "shared", "vault"), laptop(c, "ana-laptop", "ana", home="old")
    old.stop()
    c.must("device", "revoke", "ana-laptop", *(() if CONTROL else ("--wipe",)))
    new = laptop(c, "ana-new" if CONTROL else "ana-laptop", "ana", "--write", "vault", home="new")
    put(f"{boss.mount}/vault/master.txt", "for the new laptop alone")
    settle(boss, new)
    idp.be("ana")
    code, said = web.login(old)
    say("login:", code, said.strip())
    given(code == 0 or not CONTROL, "login: " + said)
    old.start()
    leaked = eventually(lambda: read(f"{old.mount}/vault/master.txt"), 10)
    put(f"{new.shared}/work.txt", "Ana's work on the new laptop")
    syncs = eventually(lambda: read(f"{boss.shared}/work.txt"), 15)
    return syncs and not leaked, (f"after `vouch login` on the revoked laptop, it {'reads' if leaked else 'does not get'} the folder that only its replacement was granted, "
                                  f"and the replacement {'still syncs' if syncs else 'is cut off: its saves go nowhere'}")


play(story)
