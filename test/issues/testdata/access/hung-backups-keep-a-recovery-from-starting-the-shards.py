#!/usr/bin/env python3
"""`cluster recover` "makes the stopped groups go on", and "exits 1 if any group stays stopped".

The outage that stopped the metadata has also hung the mount that holds the backups, as a dead file server does.
The recovery reads the decisions there before it starts any shard, with no time limit. CONTROL=1: the backups answer.
"""
import ctypes
import os
import subprocess
import time

from harness import CONTROL, Cluster, given, play, put


def hang(path):
    """Covers a directory with a mount whose server never answers, until the descriptor is closed."""
    fd = os.open("/dev/fuse", os.O_RDWR)
    given(ctypes.CDLL(None).mount(b"hung", bytes(path), b"fuse", 0, f"fd={fd},rootmode=40000,user_id=0,group_id=0".encode()) == 0, "cannot mount")
    return fd


def story(w):
    c = Cluster(w, "c").start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    c.back_up()
    c["meta3"].kill(), c["meta2"].stop(), c["meta2"].start(), time.sleep(5)
    put(f"{ana.shared}/work", "work")
    given(not ana.in_sync(2), "the shards did not stop")
    fd = None if CONTROL else hang(w.backups)
    recovery = subprocess.Popen(c.argv("cluster", "recover", "--accept-loss"), stderr=subprocess.PIPE, text=True)
    try:
        flows, code = ana.in_sync(35), recovery.poll()
    finally:
        recovery.kill()
        fd is None or os.close(fd)
    return flows, f"saves {'flow' if flows else 'are still stopped'}; the command {'is still running' if code is None else f'exited {code}'} after {recovery.communicate()[1].splitlines()[-1:]}"


play(story)
