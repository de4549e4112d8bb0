#!/usr/bin/env python3
"""U11, U4. `late` is created between backups 1 and 2. Backup 1 is restored and the folder created again, as backup.md says. Then backup 2
is restored. Ana is a writer of `late`, so ~/Vouch/late must be that folder. CONTROL=1 does not create it again."""
from oplib import *


def story(w):
    c = Cluster(w, "first", blocks=3).start()
    c.must("folder", "create", "shared")
    ana, authority = c.device("ana"), c.keep_authority()
    create = lambda n: (c.must("folder", "create", "late"), c.must("member", "add", "late", "ana"), until(lambda: len(os.listdir(ana.mount)) == n, 20))
    c.must("backup", w.backups), create(2), c.must("backup", w.backups), c.lose()
    c = Cluster(w, "second", blocks=3, backup=w.backups, authority=authority, number=1).load().open()
    need(ana.wait(), "no sync")
    CONTROL or create(3)
    c.lose(), time.sleep(3)
    c = Cluster(w, "third", blocks=3, backup=w.backups, authority=authority, number=2).load().open()
    ana.stop()
    need(ana.start().wait(), "no sync")
    r = sh("echo work > late/f", ana.mount)
    return not r.returncode, f"Ana has {sorted(os.listdir(ana.mount))}; saving in late: {r.stderr.strip() or 'works'}"


main(story)
