#!/usr/bin/env python3
"""A table's pages each have the sum of a page of zeros, and one is unused and all zeros. A program has it open, and the unused page is read.
Beneath the mount its stored copy is cut short. The last page is read, and its repair leaves a gap. Then one page beside the unused one is changed.

The colleague must get the file with only that change. CONTROL=1: each page's checksum is stored big-endian instead.
"""
import os
import time

from gaps import edit, table, zero_pages
from harness import MiB, expect, given, join, play_on_network, run

SIZE, AT, UNUSED = 64 * MiB, 45 * MiB, 47 * MiB


def test(rig):
    rig.admin("folder", "create", "shared")
    office, laptop = join(rig, "office", "shared"), join(rig, "laptop", "shared")
    right, path = table(SIZE), laptop / "shared/table.dat"
    right[UNUSED:UNUSED + 4096] = bytes(4096)
    (rig.world.plain / "table.dat").write_bytes(right)
    office.sh(f"cp {rig.world.plain}/table.dat shared/")
    rig.settle()
    stored = [p for p in laptop.state.rglob("*") if p.is_file() and p.stat().st_size == SIZE]
    given(stored, "the stored file was not found")
    laptop.stop(), laptop.start(), laptop.wait()
    laptop.link.shape(down="100mbit")
    rig.world.start("bash", "-c", f"exec sleep 100 < {path}")
    time.sleep(0.5)
    run("dd", f"if={path}", "of=/dev/null", "bs=4096", "count=1", f"skip={UNUSED // 4096}")
    for p in stored:
        os.truncate(p, MiB)
    run("tail", "-c", "100", path)
    edit(path, AT)
    right[AT:AT + 4096] = b"E" * 4096
    rig.settle()
    run("cp", office / "shared/table.dat", rig.world.plain / "arrived")
    arrived = (rig.world.plain / "arrived").read_bytes()
    expect(arrived == right, f"after one page was edited, the office has {zero_pages(arrived)} pages of zeros and not 1; status says {laptop.says() + office.says()}")
    return "only the edit reached the office"


play_on_network(test)
