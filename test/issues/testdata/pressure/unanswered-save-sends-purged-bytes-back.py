#!/usr/bin/env python3
"""After a purge and a `gc` the bytes are on no server, and no device sends them back.

A laptop saves a secret in an existing file. The servers apply that, but the laptop goes offline before it hears so. The file is purged, and `gc` erases it.
On its return the laptop sends the commit again, with its content, while it is still catching up. The gateway stores the block, and the
shard answers from its memo, so no erasure is called for. It is a race, so the script runs it in 20 folders.

CONTROL=1 lets the answer through before the laptop goes offline.
"""
import subprocess
import time

from harness import CONTROL, Network, dash, eventually, get, play, say, spread, text

F = [f"f{i}" for i in range(20)]


def story(world):
    c = spread(world, 2, shards=2, folders=F)
    a, b = c.devices
    left = lambda: len(set(subprocess.run(f"grep -aho 'PASSWORD-f[0-9]*' {world.root}/c/block*/data/packs/*", shell=True, capture_output=True).stdout.split()))
    [dash(f"echo draft > {a.mount}/{f}/payroll") for f in F]; assert a.in_sync() and b.in_sync()
    if not CONTROL: a.link.deafen(c.of("gateway"))
    [dash(f"echo PASSWORD-{f} > {a.mount}/{f}/payroll") for f in F]
    assert eventually(lambda: all(b"PASSWORD" in get(f"{b.mount}/{f}/payroll") for f in F), 10)
    time.sleep(1); assert a.vouch("pause", check=False).returncode == 0; a.link.mend()
    [c.must("purge", f + "/payroll", "--yes") for f in F]; c.must("gc")
    assert not left()
    assert a.vouch("resume", check=False).returncode == 0 and a.in_sync()
    dash(f"for i in $(seq 40); do head -c 200000 /dev/urandom > {b.mount}/f0/work$i; done"); assert b.in_sync()  # Other work shares the packs.
    time.sleep(3); say(text(c.admin("gc", check=False))); say(text(c.admin("gc", "--grace", "0", check=False)))
    return not left(), f"{left()} of {len(F)} purged files are on the block servers' disks, after two more collections"


play(story, kind=Network, in_memory=True)
