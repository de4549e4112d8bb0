#!/usr/bin/env python3
"""After a restore, a save that an administrator's rewind had brought back is not sent again.

Ana saves good work after the backup, her device then spoils it, and an administrator rewinds that device. Every member has the good
bytes as the current revision. After the restore, the folder is as in the backup. CONTROL=1 has Ana rewind it herself."""
import datetime

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/edited.txt", "yesterday")
    settle(ana, ben)
    c.back_up()
    put(f"{ana.shared}/edited.txt", "this morning's edit")
    put(f"{ana.shared}/new.txt", "this morning's file")
    settle(ana, ben)
    before = moment()
    put(f"{ana.shared}/edited.txt", "spoilt 1")
    put(f"{ana.shared}/new.txt", "spoilt 2")
    settle(ana, ben)
    if CONTROL:
        r = ana.vouch("rewind", ana.shared, "--to", datetime.datetime.fromtimestamp(before, datetime.timezone.utc).isoformat(), "--yes", check=False)
        given(r.returncode == 0, r.stderr)
    else:
        console = Console(c)
        given(console.rewind("shared", before, "ana"), "nothing to rewind")
        console.stop()
    settle(ana, ben)
    want = ana.tree()
    given(want == {"edited.txt": "this morning's edit", "new.txt": "this morning's file"}, f"the rewind left {want}")
    new = c.successor().load().open()
    settle(ana, ben)
    got = new.device("cleo").tree()
    say("ana:", ana.tree(), "quarantine:", [q["path"] for q in ana.quarantine()])
    return got == want, f"the folder has {got}, and the rewind left {want}"


play(story)
