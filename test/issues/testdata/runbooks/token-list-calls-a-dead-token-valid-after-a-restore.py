#!/usr/bin/env python3
"""docs/access.md: retiring an authority ends the farm tokens that it signed. A restore retires it too, and `token list` calls them valid.

CONTROL=1: the authority is not rotated.
"""
from harness import CONTROL, VOUCH, Cluster, Device, play


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    token = c.must("token", "add", "--group", "farm")
    if not CONTROL:
        c.must("authority", "rotate")
    c.back_up()
    c = c.successor().load().open()
    listed = "valid" in c.must("token", "list").split()
    works = Device(w, "node", VOUCH).vouch("enrol", token, "--mount", f"{w.root}/node/mount", timeout=40, check=False).returncode == 0
    return listed == works, f"`token list` calls it valid: {listed}. It enrols a node: {works}"


play(story)
