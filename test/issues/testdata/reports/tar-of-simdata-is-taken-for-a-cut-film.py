#!/usr/bin/env python3
"""A tar begins with its first member's name. With "mdat" as the name's bytes 4 to 7, as in ./simdata, it is taken for a film with no index.

CONTROL=1: the directories have other names.
"""
from harness import CONTROL, need, play_on_demo, sh
from saves import expect_whole_files_sync


def test(demo, a, b):
    need("tar")
    cases = {}
    for i, top in enumerate(["./sims", "grooms"] if CONTROL else ["./simdata", "groomdata"]):
        sh(f"mkdir -p {top} old; seq 9000 > {top}/cache; seq 50 > old/cache; tar cf new.tar {top}; tar cf old.tar old", demo.plain)
        cases[f"delivery{i}.tar"] = (demo.plain / "old.tar").read_bytes(), (demo.plain / "new.tar").read_bytes()
    return expect_whole_files_sync(demo, a, b, cases)


play_on_demo(test)
