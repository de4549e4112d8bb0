#!/usr/bin/env python3
"""A laptop that enrolled after the backup spoils a file and goes offline, and an administrator rewinds it. Every `restore load` fails with
"no such device". With the --except that it advises, the laptop, once added again as the manual says, spoils the file again.
CONTROL=1: the laptop enrolled before the backup."""
from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "c", metas=1, shards=1).start()
    c.must("folder", "create", "shared")
    console, ana = Console(c), c.device("ana")
    put(f"{ana.shared}/scene.txt", "good"), settle(ana)
    if not CONTROL:
        c.back_up()
    sick = c.device("sick")
    if CONTROL:
        c.back_up()
    healthy = moment()
    sick.dash("cat shared/scene.txt && echo spoilt > shared/scene.txt"), settle(sick, ana)
    sick.stop()
    given(console.rewind("shared", healthy, "sick"), "no rewind")
    settle(ana)
    new = c.successor().start("meta", "block", wait=False)
    for _ in range(2):
        r = new.admin("restore", "load", w.backups, check=False)
    if r.returncode:
        say("restore load:", r.stderr.splitlines()[-1])
        new.must("restore", "load", w.backups, "--except", c.orders()[0]["order"])
    new.open()
    if not CONTROL:
        sick.enrol(new.must("device", "add", "sick", "--write", "shared"))
    settle(sick.start(), ana)
    got = ana.tree()
    return r.returncode == 0 and got == {"scene.txt": "good"}, f"restore load exits {r.returncode}, and ana ends with {got}"


play(story)
