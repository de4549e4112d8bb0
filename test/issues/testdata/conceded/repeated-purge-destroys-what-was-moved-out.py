#!/usr/bin/env python3
"""A payroll is in the wrong folder at the backup. Ana moves it to the right one, and it is purged from the wrong one, which leaves hers alone.
A restore repeats the purge, and so destroys the only copy that it had loaded, without a word. HOW=cp copies it.
CONTROL=1 empties the wrong folder in place of the purge."""
import os

from harness import CONTROL, aside, brief, given, play, put, say, settle, small, tree, words

HOW = os.environ.get("HOW")


def story(w):
    c, payroll = small(w, "hr"), os.urandom(1 << 20)
    ana = c.device("ana", "shared", "hr")
    put(f"{ana.shared}/payroll.bin", payroll), settle(ana)
    c.back_up()
    ana.dash((HOW or "mv") + " shared/payroll.bin hr/"), settle(ana)
    c.must(*(("folder", "empty", "shared") if CONTROL else ("purge", "shared/payroll.bin")), "--yes")
    settle(ana)
    given(ana.tree("hr") == {"payroll.bin": brief(payroll)}, "the first order took the moved file")
    ana.vouch("evict", f"{ana.mount}/hr")
    c = c.successor().load()
    say(c.loaded)
    c.open()
    ana.in_sync(30)
    ben = c.device("ben", "shared", "hr")
    say(words(ana), "| restore:", ben.vouch("restore", f"{ben.shared}/payroll.bin", check=False).stderr)
    kept = brief(payroll) in tree(ben.mount).values() or payroll in aside(ana)
    return kept, "the payroll can be had" if kept else "hr/payroll.bin, which the first purge left, is in no folder, history or quarantine"


play(story)
