#!/usr/bin/env python3
"""A laptop with a crowded disk appends 72 MiB to a file of 96, in pages that have the sum of a page of zeros. Nothing fails.

The disk has 230 MiB, so a save of 5 MiB must still fit, and both must reach the colleague.
CONTROL=1: each page's checksum is stored big-endian instead.
"""
import shutil
import time

from gaps import table
from harness import MiB, digest, expect, join, play_on_network, sha

SIZE, CHANGED = 96 * MiB, 72 * MiB


def test(rig):
    rig.admin("folder", "create", "shared")
    office, laptop = join(rig, "office", "shared"), join(rig, "laptop", "shared", megabytes=230)
    first, more = table(SIZE), table(CHANGED, 2)
    (rig.world.plain / "table.dat").write_bytes(first), (rig.world.plain / "more").write_bytes(more)
    office.sh(f"cp {rig.world.plain}/table.dat shared/")
    rig.settle()
    laptop.sh(f"dd if={rig.world.plain}/more of=shared/table.dat bs=1M oflag=append conv=notrunc,fsync")
    time.sleep(20)
    free = shutil.disk_usage(laptop.disk).free
    saved = laptop.sh("head -c 5M /dev/urandom > shared/next.bin", check=False)
    laptop.vouch("wait", "--timeout", "10s", check=False), office.wait()
    arrived = digest(office / "shared/table.dat") == sha(first + more)
    expect(arrived and not saved.returncode,
           f"20 s later {free // MiB} of 230 MiB are free, with 168 in files; the next save says {saved.stderr.strip()!r}; the append {'arrived' if arrived else 'did not arrive'}; status says {laptop.says()}")
    return f"both saves fitted, with {free // MiB} MiB free"


play_on_network(test)
