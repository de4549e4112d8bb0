#!/usr/bin/env python3
"""docs/backup.md: before its command reports a decision, "it is copied to decisions/ in that administrator's directory, and beside the backups".

The runbook of a rotation: rotate, take a backup, retire. Retiring revokes a farm token, which is a decision. The command copies it
nowhere, warns of nothing, and leaves `cluster status` failing. CONTROL=1: `token revoke` ends the token first.
"""
import json
import os
import time

from harness import CONTROL, Cluster, eventually, given, play


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("group", "add", "farm")
    c.must("token", "add", "--group", "farm")
    c.must("authority", "rotate")
    c.back_up()
    given(eventually(lambda: c.admin("cluster", "status", check=False).returncode == 0, 20), "the cluster is not healthy")
    if CONTROL:
        c.must("token", "revoke", json.loads(c.must("token", "list", "--json"))[0]["id"])
    said = c.admin("authority", "retire", check=False)
    given(said.returncode == 0, said.stderr)
    copies = [len(os.listdir(d)) if os.path.isdir(d) else 0 for d in (f"{c.admin_dir}/decisions", f"{w.backups}/decisions")]
    time.sleep(4)
    status = c.admin("cluster", "status", check=False)
    return all(copies) and status.returncode == 0, f"retire said {said.stderr.strip()!r}, the two copies have {copies} pages, and cluster status exits {status.returncode}"


play(story)
