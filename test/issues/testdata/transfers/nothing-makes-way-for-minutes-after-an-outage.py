#!/usr/bin/env python3
"""A laptop's disk is full of a colleague's unopened files. While two block servers are down, a build writes to an ignored cache.
The servers return, and all is green. The build's next file must fit, since the colleague's files can make way (docs/room.md).

CONTROL=1: the block servers stay up.
"""
from rig import *


def test(rig):
    rig.admin("folder", "create", "shared")
    colleague, laptop = rig.device("colleague", "shared"), rig.device("laptop", "shared", disk=240)
    colleague.sh("echo cache/ > shared/.vouchignore; for i in $(seq 60); do (head -c 100k /dev/urandom; yes $i | head -c 3996k) > shared/$i.raw; done")
    rig.settle()
    time.sleep(3)
    (rig.plain / "first.o").write_bytes(os.urandom(shutil.disk_usage(laptop.disk).free - 2 * MiB))
    (rig.plain / "next.o").write_bytes(os.urandom(40 * MiB))
    down = [] if CONTROL else [rig.servers["block1"], rig.servers["block2"]]
    laptop.sh("mkdir shared/cache")
    for server in down:
        server.kill()
    time.sleep(2)
    first = rig.start("cp", rig.plain / "first.o", laptop / "shared/cache")
    until(lambda: first.poll() is not None, 30)
    for server in down:
        server.start()
    given(first.wait() == 0, "the first file did not fit")
    given(until(lambda: rig.admin("cluster", "status", check=False).returncode == 0, 30), "the cluster did not recover")
    laptop.wait()
    time.sleep(10)
    save = laptop.sh(f"cp {rig.plain}/next.o shared/cache", check=False)
    kept = laptop.json("du", laptop / "shared")[0]["stored_bytes"] // MiB
    expect(save.returncode == 0, f"10 s after the cluster was green again, the write failed ({save.stderr.strip()[-23:]}), with {kept} MiB stored; status says {laptop.says()}")
    return "the colleague's files made way"


main(test)
