#!/usr/bin/env python3
"""`lost_blocks` counts blocks with no good copy, and a cut never costs a right answer.

One of four block servers is cut off from the other three for longer than `replace_after`. Gateways and metadata servers reach all.
Its census leaves out the servers that it has given up, and calls lost each block that it does not hold itself.

CONTROL=1 leaves out the cut. REPLACE=60 uses the default of `replace_after`.
"""
from core import *

REPLACE = int(os.environ.get("REPLACE", 5))


def main():
    with Rig(1, shards=2, settings={"block": f'[block]\nreplace_after="{REPLACE}s"'}) as c:
        a = c.devs[0]
        sh(f"for i in $(seq 200); do head -c 3000 /dev/urandom > {a.shared}/f$i; done"); assert a.wait()
        time.sleep(3)
        if not CONTROL:
            c.blocks[0].cut(c.blocks[1:])
        until(lambda: c.health()[1].get("lost_blocks"), REPLACE + 40, 1)
        lost, fsck = c.health()[1].get("lost_blocks"), c.admin("fsck")
        say(text(c.admin("cluster", "status"))); say("fsck", text(fsck))
        assert fsck.returncode == 0
        return not lost, f"`cluster status` counts {lost or 0} lost blocks, and `fsck` finds three good copies of every one"


verdict(main)
