#!/usr/bin/env python3
"""A colleague saves a pinned file through a second file, with the same bytes. The pin ends in silence, and offline the file gives EIO.

CONTROL=1 saves other bytes in the same way.
"""
from harness import CONTROL, digest, expect, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("head -c 6M /dev/urandom > film/cut.raw")
    rig.settle()
    ben.vouch("evict", "film")
    ben.vouch("pin", "film/cut.raw")
    ana.sh("cp film/cut.raw film/export.raw" + CONTROL * "; echo more >> film/export.raw")
    rig.settle()
    ana.sh("mv film/export.raw film/cut.raw")
    rig.settle()
    pinned, said = ben.answer("du", "film/cut.raw")[0]["pinned_bytes"], ben.says()
    ben.vouch("pause")
    reads = digest(ben / "film/cut.raw") == digest(ana / "film/cut.raw")
    expect(pinned and reads, f"after `wait`, {pinned} bytes are pinned, the file reads offline: {reads}, and status had said {said}")
    return "the file is still pinned, and reads offline"


play_on_network(test)
