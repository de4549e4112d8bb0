#!/usr/bin/env python3
"""docs/backup.md: each decision "is in force at once", and one that has not reached the backups in 3 s only "gives a warning".

The backups' mount hangs. `device revoke --wipe` spends its 30 s on copying the revocation, and never orders the wipe.
CONTROL=1: the backups answer.
"""
import ctypes
import os
import subprocess

from harness import CONTROL, Cluster, eventually, given, play


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    c.device("ana"), c.back_up()
    fd = os.open("/dev/fuse", os.O_RDWR)  # A mount whose server never answers, until this is closed.
    try:
        given(CONTROL or ctypes.CDLL(None).mount(b"hung", bytes(w.backups), b"fuse", 0, f"fd={fd},rootmode=40000,user_id=0,group_id=0".encode()) == 0, "cannot mount")
        p = subprocess.Popen(c.argv("device", "revoke", "ana", "--wipe"), stderr=subprocess.PIPE, text=True)
        eventually(lambda: p.poll() is not None, 40)
        ordered = c.admin("device", "wipes", "ana", check=False).returncode == 0
    finally:
        os.close(fd)
    return ordered, f"the wipe is {'' if ordered else 'not '}ordered: {p.communicate()[1].splitlines()[-1:]}"


play(story)
