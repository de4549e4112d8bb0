#!/usr/bin/env python3
"""After the backup Ana copies a render from scratch to a lasting folder, and evicts both. An administrator empties scratch.
A restore repeats the emptying, and so destroys the only copy that it had loaded. CONTROL=1: she moves the render with mv."""
import os

from harness import CONTROL, brief, play, put, say, settle, small, tree, words


def story(w):
    c, render = small(w, "scratch"), os.urandom(6 << 20)
    ana = c.device("ana", "shared", "scratch")
    put(f"{ana.mount}/scratch/final.raw", render)
    settle(ana)
    c.back_up()
    ana.dash(("mv" if CONTROL else "cp") + " scratch/final.raw shared/")
    settle(ana)
    ana.vouch("evict", ana.shared, f"{ana.mount}/scratch")
    c.must("folder", "empty", "scratch", "--yes")
    settle(ana)
    c = c.successor().load()
    say(c.loaded)
    c.open()
    ana.in_sync(40)
    ben = c.device("ben", "shared", "scratch")
    say(words(ana), "| restore:", ben.vouch("restore", f"{ben.mount}/scratch/final.raw", check=False).stderr)
    kept = brief(render) in tree(ben.mount).values()
    return kept, "the render can be had" if kept else "the render, which the backup had and nobody meant to delete, is in no folder and no history"


play(story)
