#!/usr/bin/env python3
"""An acknowledged block is on two servers' disks, and a server with an empty disk is not `/ready` until it has caught up.

Three block servers. block1's data directory is emptied while it runs. It goes on appending to its open, deleted pack, and says that
each block is fsynced. `/ready` and `cluster status` are green, so block3 is stopped for maintenance. Saves are then acknowledged
with their bytes on one disk. A metadata server notices the same within a second.

CONTROL=1 restarts block1 after the emptying.
"""
from core import *


def main():
    with Rig(1, shards=2, blocks=3) as c:
        a, (one, _, three) = c.devs[0], c.blocks
        sh(f"echo first > {a.shared}/old"); assert a.wait(); time.sleep(3)
        sh(f"rm -rf {one.dir}/*")
        if CONTROL: one.kill(); one.start()
        time.sleep(int(os.environ.get("WAIT", 10)))
        say("block1 /ready:", ready(one), "cluster status:", c.health())
        three.kill(signal.SIGTERM)
        sh(f"echo ACKNOWLEDGED > {a.shared}/work")
        if not a.wait(10): return True, "the save queued"
        has = [s.name for s in c.blocks if subprocess.run(["grep", "-rqF", "ACKNOWLEDGED", s.dir]).returncode == 0]
        return len(has) >= 2, f"the acknowledged save is on the disks of {has}"


verdict(main)
