#!/usr/bin/env python3
"""A secret is purged after a backup. The command names a copy in another folder, and Ana deletes that. A restore repeats the purge,
and Ana connects. The folders must be as they were, and the secret must not be back.

HOW=drop also drops that folder's history. HOW=edit redacts the copy, HOW=rename renames it, HOW=move moves it to a third folder,
and HOW=purge purges it there. With HOW=directory the copy is in a new directory, and with HOW=over it replaced a file.
CONTROL=1 cleans up before the purge."""
import os

from harness import CONTROL, Cluster, play, put, settle, tree

HOW = os.environ.get("HOW", "delete")
COPY = {"directory": "mkdir team/d; cp shared/pay team/d/", "over": "cp shared/pay team/old"}.get(HOW, "cp shared/pay team/")
CLEAN = {"delete": "rm team/pay", "drop": "rm team/pay", "edit": "echo redacted > team/pay", "rename": "mv team/pay team/renamed",
         "move": "mv team/pay hr/", "purge": "mv team/pay hr/"}.get(HOW, "true")


def files(device):
    return {path: text for path, text in tree(device.mount).items() if text != "dir"}


def story(w):
    c, folders = Cluster(w, "cluster", metas=1).start(), ("shared", "team", "hr")
    for folder in folders:
        c.must("folder", "create", folder)
    ana = c.device("ana", *folders)
    put(f"{ana.shared}/pay", "SECRET"), put(f"{ana.mount}/team/old", "old"), settle(ana)
    c.back_up()
    ana.dash(COPY), settle(ana)
    if CONTROL:
        ana.dash(CLEAN), settle(ana)
    c.must("purge", "shared/pay", "--yes"), settle(ana)
    if not CONTROL:
        ana.dash(CLEAN), settle(ana)
    if HOW == "drop":
        c.must("folder", "drop-history", "team", "--yes")
    if HOW == "purge":
        c.must("purge", "hr/pay", "--yes")
    settle(ana)
    before = files(ana)
    c = c.successor().load().open()
    settle(ana)
    after = files(c.device("ben", *folders))
    return before == after, f"before the restore: {before}. After it: {after}. Ana is told {ana.status()['problems']}"


play(story)
