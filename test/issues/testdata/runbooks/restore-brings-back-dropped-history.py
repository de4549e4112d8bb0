#!/usr/bin/env python3
"""A restore does not drop again a file that was deleted after the backup, and whose history was then dropped.

That is how docs/operations.md says to make room. After the restore the dropped bytes can be read and restored by any member, `decisions repeat` does
nothing, and they fill the quota, so work that was acknowledged cannot be sent again. CONTROL=1 deletes the file before the backup."""
import os
import subprocess

from harness import CONTROL, VOUCH, Cluster, all_in_sync, brief, given, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    c.must("folder", "quota", "shared", "3MiB")
    ana, ben = c.device("ana"), c.device("ben")
    old, work = os.urandom(2 << 20), os.urandom(2 << 20)
    put(f"{ana.shared}/old.bin", old)
    settle(ana, ben)
    if not CONTROL:
        c.back_up()
    ana.dash("rm shared/old.bin")
    settle(ana, ben)
    if CONTROL:
        c.back_up()
    c.must("folder", "drop-history", "shared", "--yes")
    given(not ben.history("shared/old.bin"), "the history was not dropped")
    put(f"{ana.shared}/new.bin", work)
    settle(ana, ben)
    new = c.successor().load().open()
    say(new.loaded.splitlines()[0])
    all_in_sync(ana, ben, seconds=20)
    say("decisions repeat:", repr(new.admin("decisions", "repeat", w.backups, check=False).stderr))
    sent = all_in_sync(ana, seconds=20)
    say("ana's wait:", sent, ana.said.strip())
    settle(ben)
    back = any(subprocess.run([VOUCH, "cat", f"{ben.shared}/old.bin", "-r", r["revision"], "--state", ben.state], capture_output=True).stdout == old for r in ben.history("shared/old.bin"))
    has = ben.tree().get("new.bin") == brief(work)
    return has and not back, f"the dropped file can be read: {back}; the later, acknowledged file is in the folder: {has}"


play(story)
