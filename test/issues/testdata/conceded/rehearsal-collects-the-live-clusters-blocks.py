#!/usr/bin/env python3
"""A restore is rehearsed, at other addresses, while the real cluster is stopped. Its plan names the real block servers' data
directories. Nothing asks whether they are meant to be taken over. CONTROL=1: the rehearsal has empty disks."""
import os
import re
import subprocess

from harness import CONTROL, VOUCH, CannotRun, Cluster, Device, play, put, read, say, settle, small


def story(w):
    c, data = small(w), os.urandom(2 << 20)
    ana = c.device("ana")
    put(f"{ana.shared}/old.txt", "yesterday")
    settle(ana)
    c.back_up()
    put(f"{ana.shared}/new.raw", data)
    settle(ana)
    ana.stop(), c.stop_all()
    w.host = w.host.rpartition(".")[0] + ".251"
    test = Cluster(w, "rehearsal", metas=1, backup=w.backups, authority=c.authority)
    for s in () if CONTROL else test.of("block"):
        text = open(f"{s.home}/server.toml").read()
        open(f"{s.home}/server.toml", "w").write(re.sub(r"(?m)^data = .*$", f"data = '{c[s.name].data}'", text))
    try:
        test.start("meta", "block", wait=False)
        test.must("restore", "load", w.backups, timeout=45)
        say(test.open().must("gc", "--grace", "0"))  # As collection does by itself, an hour later.
    except (CannotRun, subprocess.TimeoutExpired) as e:
        say("the rehearsal was refused:", e)
    test.stop_all()
    c.start(wait=False)
    if not all(s.ready(25) for s in c.servers.values()):
        return False, "the real cluster no longer starts on its disks: " + c["block1"].tail(1).strip()
    kept = read(f"{ben.shared}/new.raw") == data if (ben := joined(w, c)) else False
    say(c.admin("fsck", check=False).stdout)
    return kept, "the real cluster is whole" if kept else "the rehearsal deleted every server's copy of an acknowledged save"


def joined(w, c):
    ben = Device(w, "ben", VOUCH)
    ben.enrol(c.must("device", "add", "ben", "--write", "shared"))
    ben.start().in_sync(10)
    return ben


play(story)
