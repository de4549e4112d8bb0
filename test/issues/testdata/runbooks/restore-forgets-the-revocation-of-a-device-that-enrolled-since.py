#!/usr/bin/env python3
"""A device that was only invited at the backup enrols, and is revoked. After a restore it is listed as invited, with its folders.

So the runbook's step for invited devices, `device add NAME`, hands out those folders, where a revoked name "starts afresh".
CONTROL=1: it has enrolled before the backup."""
import json
import os

from harness import CONTROL, VOUCH, Cluster, Device, play, put, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    put(f"{c.device('ana').shared}/plans.txt", "the plans")
    token = c.must("device", "add", "contractor", "--write", "shared")
    if not CONTROL:
        c.back_up()
    Device(w, "contractor", VOUCH).enrol(token)
    if CONTROL:
        c.back_up()
    c.must("device", "revoke", "contractor")
    new = c.successor().load().open()
    state = next(d["state"] for d in json.loads(new.must("device", "list", "--json")) if d["name"] == "contractor")
    again = Device(w, "contractor", VOUCH, "second")
    again.enrol(new.must("device", "add", "contractor"))
    settle(again.start())
    folders = os.listdir(again.mount)
    return state == "revoked" and not folders, f"the revoked device is listed as {state}, and a new token for its name gives {folders}"


play(story)
