#!/usr/bin/env python3
"""A device is revoked with the new program while one metadata server is still of the fifth release. docs/backup.md says that such decisions are in
their administrators' directories. It is in none, nothing warns, and no later backup copies it, so a restore lets the device back.
Needs $VOUCH_V5. CONTROL=1: the revocation follows the last server's upgrade."""
import os
import time

from harness import CONTROL, VOUCH, given, play, put, say, settle, small

OLD = os.environ.get("VOUCH_V5")


def story(w):
    given(OLD, "set VOUCH_V5")
    c = small(w, metas=3, binary=OLD)
    ana, stolen = c.device("ana"), c.device("stolen")
    stolen.stop(), put(f"{ana.shared}/secret", "secret"), settle(ana), ana.stop()
    c.back_up()
    c.binary = VOUCH
    for s in c.of("block") + c.of("meta") + c.of("gateway"):
        if s.name == ("gateway1" if CONTROL else "meta3"):
            time.sleep(2)
            r = c.admin("device", "revoke", "stolen", check=False)
            say("revoke:", r.returncode, repr(r.stderr))
        s.stop()
        s.binary = VOUCH
        given(s.start().ready(), s.name + " is not ready")
    c.back_up()
    new = c.successor(number=1).load()
    new.must("decisions", "repeat", c.admin_dir)
    new.open(), stolen.start().in_sync(8)
    got = stolen.tree()
    return "secret" not in got, f"after a restore of the backup from before the upgrade, the revoked device has {got}"


play(story)
