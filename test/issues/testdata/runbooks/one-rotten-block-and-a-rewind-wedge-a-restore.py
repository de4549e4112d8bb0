#!/usr/bin/env python3
"""One block of a backup has rotted, and a rewind that is to be repeated needs it. `restore load` fails each time, --except is refused, and so is
`restore open`, though a member has the block and a restore is said to open without such blocks. CONTROL=1: no rewind."""
import glob
import os

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    console, ana = Console(c), c.device("ana")
    good = [os.urandom(500) for _ in range(5)]
    for i, data in enumerate(good):
        put(f"{ana.shared}/f{i}", data)
    settle(ana)
    healthy = moment()
    for i in range(5):
        put(f"{ana.shared}/f{i}", "spoilt")
    settle(ana)
    c.back_up()
    given(CONTROL or console.rewind("shared", healthy), "no rewind")
    settle(ana)
    for pack in glob.glob(f"{w.backups}/groups/1/packs/*"):
        with open(pack, "r+b") as f:
            if (at := f.read().find(good[0])) >= 0:
                os.pwrite(f.fileno(), bytes([good[0][9] ^ 1]), at + 9)
    new = c.successor().start("meta", "block", wait=False)
    for more in [(), ()] + [("--except", o["order"]) for o in c.orders()]:
        say("restore load", *more, ":", new.admin("restore", "load", w.backups, *more, check=False).stderr.splitlines()[-1])
    r = new.admin("restore", "open", new.dir, "--none-revoked", check=False)
    return r.returncode == 0, f"restore open exits {r.returncode}: {r.stderr.strip()}"


play(story)
