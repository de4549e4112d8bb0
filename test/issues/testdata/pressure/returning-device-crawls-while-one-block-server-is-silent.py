#!/usr/bin/env python3
"""With one server out, a connected device reads each revision of up to 1 MiB within 10 s.

One of four block servers is silent. A laptop was offline while a colleague saved thirty files of 500 kB, and the folder's history
was dropped. Once it connects it asks for each as a patch to the bytes that it has, which the servers no longer keep. The gateway
has the new block in hand, and still waits for the silent server to say that it lacks the old one.

CONTROL=1 keeps the silent server, and leaves out the drop. FAULT=cut (default), pause or kill.
"""
from core import *

FAULT, N = os.environ.get("FAULT", "cut"), int(os.environ.get("N", 30))


def main():
    with Rig(2, shards=2) as c:
        (a, b), out = c.devs, c.blocks[0]
        save = lambda: sh(f"for i in $(seq {N}); do head -c 500000 /dev/urandom > {a.shared}/f$i; done")
        save(); assert a.wait() and b.wait()
        assert b.cmd("pause").returncode == 0
        save(); assert a.wait()
        if not CONTROL:
            c.must("folder", "drop-history", "shared", "--yes")
        isolate_node(c, out) if FAULT == "cut" else out.send({"pause": signal.SIGSTOP, "kill": signal.SIGKILL}[FAULT])
        time.sleep(23)  # The gateways cache small blocks for 20 s.
        assert b.cmd("resume").returncode == 0
        time.sleep(1)
        sh(f"echo ready > {a.shared}/note"); assert a.wait()
        t = T(); until(lambda: get(b.shared + "/note") == b"ready\n", 100); note = T() - t
        until(lambda: all(get(f"{b.shared}/f{i}") == get(f"{a.shared}/f{i}") for i in range(N, 0, -1)), 100)
        took = T() - t
        return max(note, took) <= 10, f"with one block server of four out, a later note showed after {note:.1f} s, and {N} files of 500 kB could be read after {took:.1f} s"


verdict(main)
