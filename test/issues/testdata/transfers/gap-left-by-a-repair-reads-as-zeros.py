#!/usr/bin/env python3
"""A file's pages each have the sum of a page of zeros. Beneath the laptop's mount, its stored copy is cut short
(HOW=cut), emptied (HOW=emptied) or deleted (HOW=deleted). A program reads the file's last page, which is repaired, and the repair
leaves a gap before it. Then another changes one page in the second block.

The colleague must get the file with only that change.
CONTROL=1: each page's checksum is stored big-endian instead.
"""
import os

from gaps import edit, table, zero_pages
from harness import MiB, expect, given, join, play_on_network, run

HOW, SIZE = os.environ.get("HOW", "deleted"), 64 * MiB
AT = 45 * MiB


def test(rig):
    rig.admin("folder", "create", "shared")
    office, laptop = join(rig, "office", "shared"), join(rig, "laptop", "shared")
    right = table(SIZE)
    (rig.world.plain / "table.dat").write_bytes(right)
    office.sh(f"cp {rig.world.plain}/table.dat shared/")
    rig.settle()
    stored = [p for p in laptop.state.rglob("*") if p.is_file() and p.stat().st_size == SIZE]
    given(stored, "the stored file was not found")
    laptop.stop(), laptop.start(), laptop.wait()
    laptop.link.shape(down=os.environ.get("LINK", "100mbit"))
    for p in stored:
        p.unlink() if HOW == "deleted" else os.truncate(p, MiB if HOW == "cut" else 0)
    path = laptop / "shared/table.dat"
    run("tail", "-c", "100", path)
    edit(path, AT)
    right[AT:AT + 4096] = b"E" * 4096
    rig.settle()
    run("cp", office / "shared/table.dat", rig.world.plain / "arrived")
    arrived = (rig.world.plain / "arrived").read_bytes()
    expect(arrived == right, f"after the laptop's stored file was {HOW} and one page was edited, the office has {zero_pages(arrived)} pages of zeros; status says {laptop.says() + office.says()}")
    return "only the edit reached the office"


play_on_network(test)
