#!/usr/bin/env python3
"""`vouch login` over a revoked state keeps its unsent saves. Ana has one laptop, and no other machine ever had its name.

HOW=full: it is revoked, and her login fails since its disk has only 4 KiB free. She makes room, and logs in again.
HOW=restore: it logs in again after a backup, and the servers are then restored from that backup. She logs in again.
If that is refused, an administrator revokes it, as docs/access.md says for a lost key, and she tries once more.
CONTROL=1: the disk has room; the backup comes after the login.
"""
import os
import subprocess
import time

from harness import CONTROL, Cluster, Device, Provider, Site, dash, given, play, put, read, say, settle

HOW = os.environ.get("HOW", "restore")


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    c.must("user", "add", "ana")
    c.must("folder", "create", "shared")
    c.must("member", "add", "shared", "user:ana")
    web, ana, disk = Site(c), Device(world, "ana", c.binary), f"{world.root}/ana"
    os.makedirs(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "laptop", disk], check=True)
    idp.be("ana")
    given(web.login(ana)[0] == 0, "the first login failed")
    settle(ana.start())
    name = next(r["name"] for r in c.rows("user", "show", "ana") if r["kind"] == "device")
    if HOW == "restore" and not CONTROL:
        c.must("backup", world.backups)
    c.must("device", "revoke", name)
    ana.stop()
    if HOW == "full" and not CONTROL:
        dash("cat /dev/zero > filler; truncate -s -4K filler", disk, check=False)
    code, said = web.login(ana)
    say("login:", code, " ".join(said.split()))
    given((code != 0) == (HOW == "full" and not CONTROL), "that login went otherwise than meant")
    dash("rm -f filler", disk, check=False)
    if HOW == "restore":
        settle(ana.start())
        ana.stop()
        if CONTROL:
            c.must("backup", world.backups)
        authority = c.keep_authority()
        web.kill(), c.lose()
        c = Cluster(world, "r", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
        web = Site(c)
    put(f"{ana.start().shared}/work.txt", "Ana's work")
    time.sleep(1)
    ana.stop()
    code, said = web.login(ana)
    if code:
        c.must("device", "revoke", name)
        code, said = web.login(ana)
    if code:
        return False, "Ana's only laptop cannot log in, even once revoked, and its save stays unsent: " + said.strip().splitlines()[-1]
    ben = c.device("ben")
    settle(ana.start(), ben)
    return read(f"{ben.shared}/work.txt") == b"Ana's work", f"the laptop logged in, and Ben reads {read(ben.shared / 'work.txt')}"


play(story)
