#!/usr/bin/env python3
"""docs/guarantees.md: `cluster recover` "repeats the decisions that it finds, and no device gets in before it has". `restore load` and `verify` name a damaged or missing page.

A laptop is revoked while one metadata server is down, and the other two then lose their disks. The page with that revocation has rotted beside the backups,
and the recovery is run from a copy of the administrator's directory that was made earlier. CONTROL=1: the page is sound.
"""
import shutil
import time

from harness import CONTROL, given, holding, play, put, settle, small


def story(w):
    c = small(w, metas=3)
    ana, stolen = c.device("ana"), c.device("stolen")
    put(f"{ana.shared}/secret", "secret"), settle(ana), c.back_up(), stolen.stop(), ana.stop(), time.sleep(1)
    shutil.copytree(c.admin_dir, spare := f"{w.root}/spare-admin")
    c["meta3"].stop()
    c.must("device", "revoke", "stolen")
    given(pages := holding(f"{w.backups}/decisions", "stolen"), "no page has the revocation")
    if not CONTROL:
        for page in pages:
            open(page, "r+b").write(b"\xff\xff")
    for name in "meta1", "meta2":
        c[name].kill(), c[name].wipe()
    c.start("meta", wait=False), time.sleep(3)
    r = c.admin("cluster", "recover", "--accept-loss", admin=spare, check=False)
    again = c.admin("decisions", "repeat", admin=spare, check=False)
    gets_in, told = stolen.start().in_sync(15), "damaged" in r.stderr + again.stderr
    status = c.admin("cluster", "status", admin=spare, check=False)
    return told or not gets_in, (f"recover exits {r.returncode}, `decisions repeat` {again.returncode} and `cluster status` {status.returncode}; "
                                 f"the damage is named: {told}; the revoked laptop syncs: {gets_in}")


play(story)
