#!/usr/bin/env python3
"""A laptop's disk is full of a colleague's unopened files. While two block servers are down, a build writes to an ignored cache.
The servers return, and all is green. The build's next file must fit, since the colleague's files can make way (docs/operations.md).

CONTROL=1: the block servers stay up.
"""
import os
import shutil
import time

from harness import CONTROL, MiB, expect, given, join, play_on_network, until


def test(rig):
    rig.admin("folder", "create", "shared")
    colleague, laptop = join(rig, "colleague", "shared"), join(rig, "laptop", "shared", megabytes=240)
    colleague.sh("echo cache/ > shared/.vouchignore; for i in $(seq 60); do (head -c 100k /dev/urandom; yes $i | head -c 3996k) > shared/$i.raw; done")
    rig.settle()
    time.sleep(3)
    (rig.world.plain / "first.o").write_bytes(os.urandom(shutil.disk_usage(laptop.disk).free - 2 * MiB))
    (rig.world.plain / "next.o").write_bytes(os.urandom(40 * MiB))
    down = [] if CONTROL else [rig.servers["block1"], rig.servers["block2"]]
    laptop.sh("mkdir shared/cache")
    for server in down:
        server.kill()
    time.sleep(2)
    first = rig.world.start("cp", rig.world.plain / "first.o", laptop / "shared/cache")
    until(lambda: first.poll() is not None, 30)
    for server in down:
        server.start()
    given(first.wait() == 0, "the first file did not fit")
    given(until(lambda: rig.admin("cluster", "status", check=False).returncode == 0, 30), "the cluster did not recover")
    laptop.wait()
    time.sleep(10)
    save = laptop.sh(f"cp {rig.world.plain}/next.o shared/cache", check=False)
    kept = laptop.answer("du", laptop / "shared")[0]["stored_bytes"] // MiB
    expect(save.returncode == 0, f"10 s after the cluster was green again, the write failed ({save.stderr.strip()[-23:]}), with {kept} MiB stored; status says {laptop.says()}")
    return "the colleague's files made way"


play_on_network(test)
