#!/usr/bin/env python3
"""A node enrols again with its group's next token after a backup. That token is revoked with --nodes, and the backup is restored.

CONTROL=1: the backup comes after it has enrolled again.
"""
import json
import subprocess

from harness import CONTROL, Cluster, Device, eventually, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    artist = c.device("artist")
    tokens = lambda: {t["id"] for t in json.loads(c.must("token", "list", "--json"))}
    first = c.must("token", "add", "--group", "farm")
    c.must("member", "add", "shared", "group:farm")
    node, before = Device(world, "node", c.binary), tokens()
    node.enrol(first)
    later = c.must("token", "add", "--group", "farm")
    c.must("backup", world.backups)
    node.enrol(later)
    settle(node.start())
    if CONTROL:
        c.must("backup", world.backups)
    c.must("token", "revoke", *(tokens() - before), "--nodes")
    if not eventually(lambda: not node.status()["connected"], 8):
        return False, "revoke --nodes did not cut the node off"
    authority = c.keep_authority()
    c.lose()
    c = Cluster(world, "r", metas=1, blocks=3, backup=world.backups, authority=authority).load().open()
    settle(artist)
    sh(artist, "echo new > new")
    settle(artist)
    gets = eventually(lambda: sh(node, "cat new").stdout == "new\n", 20)
    return not gets, f"after the restore the revoked node {'receives new files' if gets else 'stays out'}"


play(story)
