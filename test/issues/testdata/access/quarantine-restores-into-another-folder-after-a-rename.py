#!/usr/bin/env python3
"""docs/access.md: `folder rename` applies "On every member too". What is set aside stays recoverable. One folder's content is not another's.

Ana has an item in quarantine from the private folder `deals`. That is renamed to `deals-2026`, and a new `deals` is made,
which Ben has too. She then runs `vouch quarantine restore`. CONTROL=1: the new folder gets a new name, and none is renamed.
"""
import os

from harness import CONTROL, Cluster, eventually, given, play, read, set_aside, settle

SECRET = b"the price that Ben must not see\n"


def story(world):
    c = Cluster(world, "c", metas=1, shards=1).start()
    c.must("folder", "create", "deals", "shared")
    ana, ben = c.device("ana-laptop", "deals"), c.device("ben-laptop", "shared")
    item = set_aside(ana, f"{ana.mount}/deals/offer.txt", SECRET)
    private, new = ("deals", "deals-2027") if CONTROL else ("deals-2026", "deals")
    if not CONTROL:
        c.must("folder", "rename", "deals", private)
    c.must("folder", "create", new)
    c.must("member", "add", new, "ana-laptop", "ben-laptop")
    given(eventually(lambda: sorted(os.listdir(ana.mount)) == sorted([private, new]), 15), "the folders did not arrive")
    settle(ana, ben)
    r = ana.vouch("quarantine", "restore", item, check=False)
    settle(ana, ben)
    if read(f"{ben.mount}/{new}/offer.txt") == SECRET:
        return False, f"an item from {private} was restored into the new folder {new}, and Ben, who never had {private}, reads it"
    return read(f"{ana.mount}/{private}/offer.txt") == SECRET or r.returncode != 0 and not CONTROL, "restore said: " + " ".join((r.stdout + r.stderr).split()).replace(str(world.root), "")


play(story)
