#!/usr/bin/env python3
"""With one server out, a connected device reads each revision of up to 1 MiB within 10 s.

One of four block servers is silent. A laptop was offline while a colleague saved thirty files of 500 kB, and the folder's history
was dropped. Once it connects it asks for each as a patch to the bytes that it has, which the servers no longer keep. The gateway
has the new block in hand, and still waits for the silent server to say that it lacks the old one.

CONTROL=1 keeps the silent server, and leaves out the drop. FAULT=cut (default), pause or kill.
"""
import os
import signal
import time

from harness import CONTROL, Network, dash, get, play, seconds_until, spread

FAULT, N = os.environ.get("FAULT", "cut"), int(os.environ.get("N", 30))


def story(world):
    c = spread(world, 2, shards=2)
    (a, b), out = c.devices, c.of("block")[0]
    save = lambda: dash(f"for i in $(seq {N}); do head -c 500000 /dev/urandom > {a.shared}/f$i; done")
    save(); assert a.in_sync() and b.in_sync()
    assert b.vouch("pause", check=False).returncode == 0
    save(); assert a.in_sync()
    if not CONTROL:
        c.must("folder", "drop-history", "shared", "--yes")
    world.isolate(out) if FAULT == "cut" else out.send({"pause": signal.SIGSTOP, "kill": signal.SIGKILL}[FAULT])
    time.sleep(23)  # The gateways cache small blocks for 20 s.
    assert b.vouch("resume", check=False).returncode == 0
    time.sleep(1)
    dash(f"echo ready > {a.shared}/note"); assert a.in_sync()
    t = time.time(); seconds_until(lambda: get(f"{b.shared}/note") == b"ready\n", 100); note = time.time() - t
    seconds_until(lambda: all(get(f"{b.shared}/f{i}") == get(f"{a.shared}/f{i}") for i in range(N, 0, -1)), 100)
    took = time.time() - t
    return max(note, took) <= 10, f"with one block server of four out, a later note showed after {note:.1f} s, and {N} files of 500 kB could be read after {took:.1f} s"


play(story, kind=Network, in_memory=True)
