#!/usr/bin/env python3
"""A device that returns after a rollback of every server erases its own acknowledged work, if the folder's history was dropped meanwhile.

Ana saves two files and closes her laptop. Every server goes back to before that. Ben saves one file a few times, and the history is dropped.
Ana's position has then expired, nothing contradicts it, and her client takes her files for deleted: no sending again, no quarantine,
no alarm. CONTROL=1 leaves out the drop-history."""
from harness import CONTROL, Cluster, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/old.txt", "yesterday")
    settle(ana, ben)
    ben.stop()
    c.snapshot()
    work = {f"new{i}.txt": f"an acknowledged file of Ana, {i}" for i in range(2)}
    for name, text in work.items():
        put(f"{ana.shared}/{name}", text)
    settle(ana)
    ana.stop()
    c.roll_back()
    c.must("decisions", "repeat")
    ben.start()
    for i in range(4):
        put(f"{ben.shared}/log.txt", f"Ben's save {i}")
        settle(ben)
    if not CONTROL:
        c.admin("folder", "drop-history", "shared", "--yes", check=False)  # It may refuse.
    settle(ana.start(), ben)
    got, aside = ben.tree(), [open(q["file"]).read() for q in ana.quarantine()]
    say("ana:", ana.tree(), "quarantine:", aside)
    say(ana.vouch("status", check=False).stdout, "cluster status exits", c.admin("cluster", "status", check=False).returncode)
    gone = sorted(name for name, text in work.items() if text not in [*got.values(), *aside])
    return not gone, f"Ana's saves of {gone} are in no folder, history or quarantine" if gone else "Ana's work is kept"


play(story)
