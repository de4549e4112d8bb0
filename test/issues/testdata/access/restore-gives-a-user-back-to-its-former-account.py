#!/usr/bin/env python3
"""docs/access.md: another account than the user's is "Refused"; docs/access.md: a restore repeats disablings.

After the night's backup, the user sam passes from one account at the provider to another, as the manual says: `user disable`,
`user enable`, and the new account signs in. The former account, now called otherwise, is refused. Then the cluster is restored.
CONTROL=1: the backup is taken after the change.
"""
from harness import CONTROL, Cluster, Device, Provider, Site, given, laptop, play, put, read, settle


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    c.must("folder", "create", "shared")
    c.must("user", "add", "sam")
    c.must("member", "add", "shared", "user:sam")
    ana = laptop(c, "ana", None, "--write", "shared")
    put(f"{ana.shared}/plans.txt", "the plans")
    settle(ana)
    web = Site(c)

    def reads(name, subject, machine):
        idp.be(name, subject)
        d = Device(world, machine, c.binary)
        return web.login(d)[0] == 0 and d.start().in_sync() and read(f"{d.shared}/plans.txt") == b"the plans"

    given(reads("sam", "first-sam", "one"), "the first account could not sign in")
    c.must("backup", world.backups)
    c.must("user", "disable", "sam")
    c.must("user", "enable", "sam")
    given(reads("sam", "second-sam", "two"), "the second account could not sign in")
    given(not reads("sam.old", "first-sam", "three"), "the former account has the folder even before the restore")
    if CONTROL:
        c.must("backup", world.backups)
    web.stop()
    authority = c.keep_authority()
    c.lose()
    c = Cluster(world, "restored", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    web = Site(c)
    former, present = reads("sam.old", "first-sam", "four"), reads("sam", "second-sam", "five")
    return not former, f"after the restore the former account {'signs in as sam and reads the folder' if former else 'is kept out'}, and sam's own {'gets in' if present else 'is refused'}"


play(story)
