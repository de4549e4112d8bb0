#!/usr/bin/env python3
"""The farm token of a removed administrator enrols machines again after a restore.

`remove-admin` revokes her tokens, but copies that decision neither to the remover's directory nor beside the backups, and gives no warning.
So no step of the restore can repeat it. CONTROL=1 revokes the token with `token revoke` first."""
import json
import time

from harness import CONTROL, VOUCH, Cluster, Device, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("group", "add", "farm")
    c.must("member", "add", "shared", "group:farm")
    c.must("add-admin", "mal", f"{w.root}/mal")
    token = c.must("token", "add", "--group", "farm", "--valid", "90d", admin=f"{w.root}/mal")
    ana = c.device("ana")
    put(f"{ana.shared}/secret.txt", "the studio's film")
    settle(ana)
    ana.stop()  # A member that heard of it would hand it back.
    c.back_up()
    if CONTROL:
        c.must("token", "revoke", json.loads(c.must("token", "list", "--json"))[0]["id"])
    r = c.admin("remove-admin", "mal", check=False)
    given(r.returncode == 0, r.stderr)
    say("remove-admin:", (r.stdout + r.stderr).strip())
    early, late = Device(w, "early", VOUCH), Device(w, "late", VOUCH)
    r = early.vouch("enrol", token, "--mount", early.mount, check=False)
    given(r.returncode != 0, "the token works before the restore")
    say("before the restore:", r.stderr.strip())
    time.sleep(4)
    say("cluster status exits", c.admin("cluster", "status", check=False).returncode)
    new = c.successor().load()
    new.must("decisions", "repeat", c.admin_dir)
    new.open()
    settle(ana if ana.alive() else ana.start())
    r = late.vouch("enrol", token, "--mount", late.mount, check=False)
    if r.returncode != 0:
        return True, "the token stays revoked: " + r.stderr.strip()
    late.start().in_sync(20)
    return False, f"the removed administrator's token enrolled a machine, which reads {late.tree()}"


play(story)
