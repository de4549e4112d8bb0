#!/usr/bin/env python3
"""A file that `restore load --except` brings back is deleted by a device that has since used its name.

A folder is emptied by mistake. Ben starts a file anew under an old name. The cluster is restored without that order, and Ben's client
then sends a deletion of Ana's file that nobody made, with no conflict copy and no notice. CONTROL=1 gives Ben's file another name."""
from harness import CONTROL, Cluster, play, put, say, settle


def story(w):
    c = Cluster(w, "cluster").start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    work = {"edit.txt": "a year of Ana's work", "shots/list.txt": "Ana's list of shots", "other.txt": "another file"}
    for name, text in work.items():
        put(f"{ana.shared}/{name}", text)
    settle(ana, ben)
    c.back_up()
    c.must("folder", "empty", "shared", "--yes")
    settle(ana, ben)
    for name in ("edit.txt", "shots/list.txt"):
        put(f"{ben.shared}/{name}" + (".2" if CONTROL else ""), "Ben starts again: " + name)
    settle(ben, ana)
    new = c.successor().load("--except", c.orders()[0]["order"]).open()
    settle(ana, ben)
    got = new.device("cleo").tree()
    say("folder:", got)
    say(ana.vouch("log", ana.shared, check=False).stdout, ana.vouch("status", check=False).stdout, ben.vouch("status", check=False).stdout, ben.vouch("conflicts", check=False).stdout)
    gone = sorted(name for name, text in work.items() if text not in got.values())
    return not gone, f"the restored {gone} were deleted by ben's client, with no conflict copy" if gone else "all of the restored content is in the folder"


play(story)
