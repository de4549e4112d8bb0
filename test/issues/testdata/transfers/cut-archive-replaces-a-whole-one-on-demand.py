#!/usr/bin/env python3
"""Offline, a program that fills in an archive piece by piece is run over last week's, which is on demand. It reserves the room, writes the first piece, and gets no further.

internal/device/rules/format/README.md: offline a cut is only pending, and is held once the device connects. CONTROL=1: the old archive is not evicted.
"""
import os
import time
import zipfile

from harness import CONTROL, MiB, digest, expect, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    for name in "old", "new":
        with zipfile.ZipFile(rig.world.plain / name, "w") as archive:
            archive.writestr("scene", os.urandom(6 * MiB))
    ana.sh(f"cp {rig.world.plain}/old film/assets.zip")
    rig.settle()
    CONTROL or ana.vouch("evict", ana / "film/assets.zip")
    ana.vouch("pause")
    ana.sh(f"head -c {os.path.getsize(rig.world.plain / 'new')} /dev/zero > film/assets.zip")
    time.sleep(1)
    ana.sh(f"dd if={rig.world.plain}/new of=film/assets.zip bs=1M count=1 conv=notrunc")
    time.sleep(1)
    ana.resume()
    time.sleep(5)
    rig.settle()
    path = ben / "film/assets.zip"
    expect(digest(path) == digest(rig.world.plain / "old"),
           f"ben's archive is replaced (a zip: {zipfile.is_zipfile(path)}) and is {os.getxattr(path, 'user.vouch.state').decode()}; ana holds {ana.status()['held']}; status says {ana.says() + ben.says()}")
    return "the cut archive was held"


play_on_network(test)
