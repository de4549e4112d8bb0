#!/usr/bin/env python3
"""A farm node that was enrolled after the backup, and then revoked and wiped, has its folders again after a restore.

The node runs `vouch enrol` at each start, as docs/people.md allows. Before the restore that is refused. The restore drops the
revocation, since the backup lacks the node, and `restore open --revoked` says that it "is refused anyway".
CONTROL=1 enrols the node before the backup."""
from rblib import *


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
    boot = lambda: node.cmd("enrol", token, "--mount", node.mount)
    r = boot()
    need(r.returncode != 0, "a revoked node enrolled")
    say("before the restore:", r.stderr.strip())
    new = c.successor().load()
    r = new.admin("restore", "open", new.dir, "--revoked", name)
    say("restore open --revoked:", r.returncode, r.stderr.strip())
    new.start("gateway") if r.returncode == 0 else new.open()
    put(ana.shared + "/secret.txt", "saved after the restore")
    settle(ana)
    r = boot()
    say("after the restore, enrol:", r.returncode, r.stderr.strip())
    node.spawn("device", "--state", node.state)
    reads = until(lambda: os.path.ismount(node.mount) and node.tree().get("secret.txt") == "saved after the restore", 12, 0.5)
    if not reads:
        return True, "the node stays refused"
    time.sleep(6)
    put(node.shared + "/from-node.txt", "from the revoked node")
    node.wait(10), ana.wait(10)
    r = new.admin("decisions", "repeat", w.backups)
    say("decisions repeat:", r.returncode, r.stderr.strip())
    return False, f"the revoked node reads a file saved after the restore; its own save reached ana: {'from-node.txt' in ana.tree()}"


main(story)
