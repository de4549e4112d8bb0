#!/usr/bin/env python3
"""`decisions repeat` acts on decisions that had been lifted, and what those did stays.

In the lost history a person was disabled and enabled again, and a folder deleted and undeleted. A later `decisions repeat` revokes
the laptop that she has enrolled since, and takes every member from the folder. CONTROL=1 leaves out the two pairs."""
import json
import os
import time

from harness import CONTROL, VOUCH, Cluster, Device, play, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("folder", "create", "film")
    c.must("user", "add", "ana", "ben", "dan")
    c.must("member", "add", "shared", "user:ana", "user:dan")
    c.must("member", "add", "film", "user:ben")
    c.back_up()
    os.rename(w.backups, f"{w.backups}.unplugged")
    c.must("member", "remove", "shared", "user:dan")
    if not CONTROL:
        c.must("user", "disable", "ana")
        c.must("user", "enable", "ana")
        c.must("folder", "delete", "film", "--yes")
        c.must("folder", "undelete", "film")
        c.must("member", "add", "film", "user:ben")
    os.rename(f"{w.backups}.unplugged", w.backups)
    new = c.successor().load().open()
    laptop = Device(w, "ana-laptop", VOUCH)
    laptop.enrol(new.must("device", "add", "ana-laptop", "--user", "ana"))
    settle(laptop.start())
    new.device("cleo", "film")
    members = lambda: json.loads(new.must("member", "list", "film", "--json"))
    had = members()
    r = new.admin("decisions", "repeat", c.admin_dir, check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    say(new.must("audit").splitlines()[1])
    say(new.must("user", "list"), new.must("device", "list"))
    time.sleep(5)
    works = laptop.in_sync(8)
    return works and members() == had, f"ana is enabled, and her new laptop syncs: {works}; film had {len(had)} members, and has {len(members())}"


play(story)
