#!/usr/bin/env python3
"""docs/access.md: `vouch login` over the same state "keeps the device's name, files and unsent saves", unless a wipe is outstanding.

After the backup a laptop is lost, wiped, found and logged in again. The cluster is restored, while Ana has an unsent save.
The restore repeats the finished wipe as a new one, for a key that nobody has. CONTROL=1: it was revoked with no wipe.
"""
import time

from harness import CONTROL, Cluster, Device, Provider, Site, eventually, given, play, put, settle, tree


def story(world):
    c, idp = Cluster(world, "c", metas=1, shards=1).start(), Provider()
    c.must("signin", "set", "--issuer", idp.url, "--client-id", "vouch")
    c.must("user", "add", "ana"), c.must("folder", "create", "shared"), c.must("member", "add", "shared", "user:ana")
    web, ana = Site(c), Device(world, "ana", c.binary)
    idp.be("ana")
    given(web.login(ana)[0] == 0, "the first login failed")
    settle(ana.start()), put(f"{ana.shared}/old", "old"), settle(ana)
    name = next(r["name"] for r in c.rows("user", "show", "ana") if r["kind"] == "device")
    c.must("backup", world.backups)
    c.must("device", "revoke", name, *([] if CONTROL else ["--wipe"]))
    given(CONTROL or eventually(lambda: "wipe device" in c.must("audit"), 40, 1), "the wipe was not reported")
    ana.stop()
    given(web.login(ana)[0] == 0, "the second login failed")
    settle(ana.start())
    authority = c.keep_authority()
    web.kill(), c.lose()
    put(f"{ana.shared}/work", "saved in the outage")
    c = Cluster(world, "r", backup=world.backups, authority=authority, metas=1, shards=1).load().open()
    web = Site(c)
    for _ in range(3):  # Her client runs, as the refusal advises.
        ana.stop(), ana.start(), time.sleep(6)
        code, said = web.login(ana)
        if code == 0:
            ana.stop(), settle(ana.start())
            return "work" in tree(c.device("ben").shared), "she logged in again"
    return False, f"every login is refused: {' '.join(said.split())[:200]} Administrators are told: {' '.join(c.must('device', 'wipes', name).split())}"


play(story)
