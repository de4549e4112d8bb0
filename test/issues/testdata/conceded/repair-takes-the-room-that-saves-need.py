#!/usr/bin/env python3
"""Four block servers have disks of 256 MiB, 60% full. One is lost, and is replaced after 5 s. Then 24 MiB are saved.
CONTROL=1: it is not replaced for an hour, so no third copies are made."""
import os
import shutil
import time

from harness import CONTROL, Cluster, disk, play, put, say, settle, words


def story(w):
    c = Cluster(w, "c", metas=1, shards=1, blocks=4)
    for s in c.of("block"):
        disk(s.data, 256)
        open(f"{s.home}/server.toml", "a").write(f"\n[block]\nreplace_after = '{'1h' if CONTROL else '5s'}'\n")
    c.start().must("folder", "create", "shared", "archive")
    ana, used = c.device("ana", "shared", "archive"), lambda: [100 - 100 * shutil.disk_usage(s.data).free // (256 << 20) for s in c.of("block")]
    while sum(used()) < 4 * 60:
        for _ in range(8):
            put(f"{ana.mount}/archive/{os.urandom(4).hex()}", os.urandom(1 << 20))
        settle(ana)
    say("per cent used:", used())
    c["block4"].kill(), time.sleep(45), say("after the loss:", used())
    put(f"{ana.shared}/shot.raw", os.urandom(24 << 20))
    saved = ana.in_sync(30)
    say(used(), words(ana))
    return saved, "the save was taken" if saved else "third copies took the room, and the save is refused"


play(story)
