#!/usr/bin/env python3
"""docs/backup.md: a device that was enrolled after the backup "is refused, and keeps its files", and sends its work once enrolled again.

After a backup a laptop is stolen, and the runbook "A lost laptop" is followed: `revoke --wipe`, and the same name for its replacement.
The replacement does some work. Then the cluster is restored.
CONTROL=1: the laptop is revoked with no wipe. RELEASED=1: the replacement runs $VOUCH_V6.
"""
import os
import time

from harness import CONTROL, Cluster, eventually, play, put, say, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    stolen = c.device("ana-laptop")
    put(f"{stolen.shared}/script", "the ending"), settle(stolen), stolen.stop()
    c.back_up()
    c.must("device", "revoke", "ana-laptop", *([] if CONTROL else ["--wipe"]))
    new = c.device("ana-laptop", home="replacement", binary=os.environ["VOUCH_V6"] if os.environ.get("RELEASED") else None)
    put(f"{new.shared}/thesis", "a week of work"), settle(new)
    before = new.tree()
    c = c.successor().load().open()
    eventually(lambda: new.tree() != before, 25, 1), time.sleep(2)
    after = new.tree()
    say(c.admin("device", "wipes", "ana-laptop", check=False).stdout)
    new.stop(), new.enrol(c.must("device", "add", "ana-laptop", "--keep", "--write", "shared")), new.start().in_sync(20)
    return before == after, f"the replacement had {before}, and after the restore {after}. Enrolled again it has {new.tree()}, and {len(new.quarantine())} in quarantine"


play(story)
