#!/usr/bin/env python3
"""After a purge and a `gc` the bytes are on no server, and no device sends them back.

A laptop saves a secret in an existing file. The servers apply that, but the laptop goes offline before it hears so. The file is purged, and `gc` erases it.
On its return the laptop sends the commit again, with its content, while it is still catching up. The gateway stores the block, and the
shard answers from its memo, so no erasure is called for. It is a race, so the script runs it in 20 folders.

CONTROL=1 lets the answer through before the laptop goes offline.
"""
from core import *

F = [f"f{i}" for i in range(20)]


def main():
    with Rig(2, shards=2, folders=F) as c:
        a, b = c.devs
        left = lambda: len(set(subprocess.run(f"grep -aho 'PASSWORD-f[0-9]*' {c.root}/c/block*/data/packs/*", shell=True, capture_output=True).stdout.split()))
        [sh(f"echo draft > {a.mount}/{f}/payroll") for f in F]; assert a.wait() and b.wait()
        if not CONTROL: deafen(c, a)
        [sh(f"echo PASSWORD-{f} > {a.mount}/{f}/payroll") for f in F]
        assert until(lambda: all(b"PASSWORD" in get(f"{b.mount}/{f}/payroll") for f in F), 10) is not None
        time.sleep(1); assert a.cmd("pause").returncode == 0; a.mend()
        [c.must("purge", f + "/payroll", "--yes") for f in F]; c.must("gc")
        assert not left()
        assert a.cmd("resume").returncode == 0 and a.wait()
        sh(f"for i in $(seq 40); do head -c 200000 /dev/urandom > {b.mount}/f0/work$i; done"); assert b.wait()  # Other work shares the packs.
        time.sleep(3); say(text(c.admin("gc"))); say(text(c.admin("gc", "--grace", "0")))
        return not left(), f"{left()} of {len(F)} purged files are on the block servers' disks, after two more collections"


verdict(main)
