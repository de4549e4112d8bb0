#!/usr/bin/env python3
"""The farm token of a removed administrator enrols machines again after a restore.

`remove-admin` revokes her tokens, but copies that decision neither to the remover's directory nor beside the backups, and gives no warning.
So no step of the restore can repeat it. CONTROL=1 revokes the token with `token revoke` first."""
from rblib import *


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("group", "add", "farm")
    c.must("member", "add", "shared", "group:farm")
    c.must("add-admin", "mal", w.root + "/mal")
    token = c.must("token", "add", "--group", "farm", "--valid", "90d", admin=w.root + "/mal")
    ana = c.device("ana")
    put(ana.shared + "/secret.txt", "the studio's film")
    settle(ana)
    ana.stop()  # A member that heard of it would hand it back.
    c.back_up()
    if CONTROL:
        c.must("token", "revoke", json.loads(c.must("token", "list", "--json"))[0]["id"])
    r = c.admin("remove-admin", "mal")
    need(r.returncode == 0, r.stderr)
    say("remove-admin:", (r.stdout + r.stderr).strip())
    early, late = Device(w, "early", VOUCH), Device(w, "late", VOUCH)
    r = early.cmd("enrol", token, "--mount", early.mount)
    need(r.returncode != 0, "the token works before the restore")
    say("before the restore:", r.stderr.strip())
    time.sleep(4)
    say("cluster status exits", c.admin("cluster", "status").returncode)
    new = c.successor().load()
    new.must("decisions", "repeat", c.admin_dir)
    new.open()
    settle(ana if ana.alive() else ana.start())
    r = late.cmd("enrol", token, "--mount", late.mount)
    if r.returncode != 0:
        return True, "the token stays revoked: " + r.stderr.strip()
    late.start().wait(20)
    return False, f"the removed administrator's token enrolled a machine, which reads {late.tree()}"


main(story)
