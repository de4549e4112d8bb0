#!/usr/bin/env python3
"""Offline, Ana commits in a new git repository and moves it to an ignored directory. Nothing is lost, so nothing should need her.

CONTROL=1: she leaves it where it is.
"""
import json
import os
import subprocess
import time

from harness import CONTROL, Cluster, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=3, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    sh(ana, "echo private/ > .vouchignore; mkdir private")
    settle(ana)
    ana.vouch("pause", check=False)
    r = sh(ana, "mkdir p; cd p; git init -q; for i in $(seq 20); do echo $i > f$i; git add .; git -c user.name=a -c user.email=a@b commit -qm $i; done; "
           + ("" if os.environ.get("NOGC") else "git gc -q; ") + ("" if CONTROL else "cd ..; mv p private/"))
    given(r.returncode == 0, r.stderr)
    ana.vouch("resume", check=False)
    code = ana.vouch("wait", check=False).returncode
    time.sleep(7)
    items, status = ana.quarantine(), c.admin("cluster", "status", check=False)
    sent = sum(bool(e["size"]) for e in json.loads(ana.vouch("log", ana.shared, "--json", check=False).stdout))
    return not (code or items or status.returncode or sent > 1 and not CONTROL), (f"wait exits {code}; {len(items)} items are in quarantine {[i['path'] for i in items[:2]]}; the servers have {sent} saves; "
                                                      f"cluster status exits {status.returncode} {' '.join((status.stdout + status.stderr).split())[-300:] * status.returncode}")


play(story)
