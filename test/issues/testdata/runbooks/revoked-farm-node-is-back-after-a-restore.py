#!/usr/bin/env python3
"""A farm node that was enrolled after the backup, and then revoked and wiped, has its folders again after a restore.

The node runs `vouch enrol` at each start, as docs/access.md allows. Before the restore that is refused. The restore drops the
revocation, since the backup lacks the node, and `restore open --revoked` says that it "is refused anyway".
CONTROL=1 enrols the node before the backup."""
import json
import os
import time

from harness import CONTROL, VOUCH, Cluster, Device, eventually, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("group", "add", "farm")
    c.must("member", "add", "shared", "group:farm")
    token = c.must("token", "add", "--group", "farm", "--valid", "90d")
    ana, node = c.device("ana"), Device(w, "node", VOUCH)
    if not CONTROL:
        c.back_up()
    node.enrol(token)
    settle(node.start())
    if CONTROL:
        c.back_up()
    name = next(d["name"] for d in json.loads(c.must("device", "list", "--json")) if d["name"] != "ana")
    node.stop()
    c.must("device", "revoke", name, "--wipe")
    settle(ana)
    boot = lambda: node.vouch("enrol", token, "--mount", node.mount, check=False)
    r = boot()
    given(r.returncode != 0, "a revoked node enrolled")
    say("before the restore:", r.stderr.strip())
    new = c.successor().load()
    r = new.admin("restore", "open", new.dir, "--revoked", name, check=False)
    say("restore open --revoked:", r.returncode, r.stderr.strip())
    new.start("gateway") if r.returncode == 0 else new.open()
    put(f"{ana.shared}/secret.txt", "saved after the restore")
    settle(ana)
    r = boot()
    say("after the restore, enrol:", r.returncode, r.stderr.strip())
    node.spawn("device", "--state", node.state)
    reads = eventually(lambda: os.path.ismount(node.mount) and node.tree().get("secret.txt") == "saved after the restore", 12, 0.5)
    if not reads:
        return True, "the node stays refused"
    time.sleep(6)
    put(f"{node.shared}/from-node.txt", "from the revoked node")
    node.in_sync(10), ana.in_sync(10)
    r = new.admin("decisions", "repeat", w.backups, check=False)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    return False, f"the revoked node reads a file saved after the restore; its own save reached ana: {'from-node.txt' in ana.tree()}"


play(story)
