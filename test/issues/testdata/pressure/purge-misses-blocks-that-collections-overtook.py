#!/usr/bin/env python3
"""After a purge the next `gc` erases the file's bytes, or names the server.

Collections overtake a commit a few times, so the gateway stamps its blocks ahead of the floor. The file is purged later. The `gc`
that follows raises the floor by one, every server spares the blocks, and it reports nothing and records the purge as erased.

CONTROL=1 runs no collection during the save.
"""
import os
import signal
import subprocess
import time

from harness import CONTROL, Network, dash, play, say, spread, text


def story(world):
    c = spread(world, 2, shards=1, gateways=1, folders=["shared", "other"])
    (a, b), g = c.devices, c.of("gateway")[0]
    # A program that is still writing a large file has uploaded blocks that no commit names, so each collection raises the floor.
    writer = subprocess.Popen(f"(head -c {20 << 20} /dev/urandom; read x; true) > {b.mount}/other/render", shell=True, stdin=subprocess.PIPE); time.sleep(2)
    g.send(signal.SIGSTOP); dash(f"echo PASSWORD > {a.shared}/payroll")
    for _ in range(12):  # Short pauses stand for a commit that takes long to confirm, as a huge file's does.
        [s.send(signal.SIGSTOP) for s in c.of("block")]; g.send(signal.SIGCONT); time.sleep(.3)
        g.send(signal.SIGSTOP); [s.send(signal.SIGCONT) for s in c.of("block")]
        if "payroll" in os.listdir(b.shared): break
        [c.must("gc") for _ in range(0 if CONTROL else 4)]
    g.send(signal.SIGCONT); assert a.in_sync()
    say(f"the commit was overtaken {g.metric('vouch_gateway_reconfirmations_total'):.0f} times"); time.sleep(3)
    say(text(c.admin("purge", "shared/payroll", "--yes", check=False)))
    r = c.admin("gc", check=False); say(text(r))
    [c.must("gc") for _ in range(10)]; writer.communicate(b"\n")
    left = subprocess.run(f"grep -rlF PASSWORD {world.root}/c/block*/data/packs", shell=True, capture_output=True).stdout.decode().split()
    return not left, f"{len(left)} servers have the purged bytes after 11 runs of gc, all of which exited 0"


play(story, kind=Network, in_memory=True)
