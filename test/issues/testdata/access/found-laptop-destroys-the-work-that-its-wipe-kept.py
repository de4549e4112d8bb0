#!/usr/bin/env python3
"""docs/access.md: a wipe keeps "All that it has changed, if the servers were restored while it was away ... If the laptop is found,
enrol it again and it sends what it kept."

Ana's saves are acknowledged after the night's backup, and her laptop goes missing. The cluster is restored, and the laptop is
ordered wiped. It keeps her work and says so. It is found, and enrolled again. CONTROL=1: it is revoked without --wipe.
"""
import time

from harness import CONTROL, Cluster, eventually, given, holding, play, put, read, say, settle, tree


def story(world):
    c = Cluster(world, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana-laptop")
    put(f"{ana.shared}/script.txt", "yesterday's script")
    settle(ana)
    c.must("backup", world.backups)
    work = {"script.txt": "TODAYS-WORK on the script", "shots/a.txt": "TODAYS-WORK, shot a", "shots/b.txt": "TODAYS-WORK, shot b"}
    for name, text in work.items():
        put(f"{ana.shared}/{name}", text)
    settle(ana)
    ana.stop()
    authority = c.keep_authority()
    c.lose()
    c = Cluster(world, "restored", backup=world.backups, authority=authority, metas=1, shards=1).load().open()

    c.must("device", "revoke", "ana-laptop", *([] if CONTROL else ["--wipe"]))
    ana.start()
    if not CONTROL:
        given(eventually(lambda: c.rows("device", "wipes", "ana-laptop")[0]["wiped"], 60, 1), "the laptop did not wipe itself")
        say(c.must("device", "wipes", "ana-laptop"))
    ana.stop()
    given(holding(ana.state, "TODAYS-WORK"), "the wipe did not keep the work")

    ana.enrol(c.must("device", "add", "ana-laptop", "--keep"))
    settle(ana.start())
    ben = c.device("ben-laptop")
    time.sleep(3)
    theirs, aside = tree(ben.shared), [read(q["file"]).decode() for q in ana.quarantine()]
    lost = [name for name, text in work.items() if text not in theirs.values() and text not in aside]
    if not lost:
        return True, "all 3 saves are back"
    return False, (f"{lost} were acknowledged, and the wipe kept them. After enrolling again they are on no server, "
                   f"{len(holding(ana.state, 'TODAYS-WORK'))} files on the laptop have their bytes, {len(aside)} items are in quarantine, "
                   f"and status lists {len(ana.status()['problems'] or [])} problems")


play(story)
