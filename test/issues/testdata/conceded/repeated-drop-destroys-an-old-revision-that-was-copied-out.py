#!/usr/bin/env python3
"""Before a folder's history is dropped, Ana saves an old revision that she wants: `vouch cat -r ... > other-folder/file`. It is later evicted.
A restore repeats the drop, which destroys the only copy that it had loaded, without a word.
HOW=beside saves it in the same folder. CONTROL=1 leaves out the drop."""
import os

from harness import CONTROL, aside, brief, given, play, put, say, settle, small, tree, words

HOW = os.environ.get("HOW")


def story(w):
    c, first = small(w, "scratch"), os.urandom(1 << 20)
    ana = c.device("ana", "shared", "scratch")
    for cut in first, os.urandom(2 << 20):
        put(f"{ana.mount}/scratch/cut.raw", cut), settle(ana)
    c.back_up()
    old = next(r for r in ana.history("scratch/cut.raw") if r.get("size") == len(first))
    copy = ("scratch" if HOW == "beside" else "shared") + "/first-cut.raw"
    ana.dash(f"{ana.binary} cat scratch/cut.raw -r {old.get('revision') or old['id']} --state {ana.state} > {copy}"), settle(ana)
    if not CONTROL:
        c.must("folder", "drop-history", "scratch", "--yes")
    settle(ana)
    given(tree(ana.mount)[copy] == brief(first), "no copy")
    ana.vouch("evict", f"{ana.mount}/{copy}")
    c = c.successor().load()
    say(c.loaded)
    c.open()
    ana.in_sync(30)
    ben = c.device("ben", "shared", "scratch")
    say(words(ana))
    kept = brief(first) in tree(ben.mount).values() or first in aside(ana) or any(r.get("size") == len(first) for r in ben.history("scratch/cut.raw"))
    return kept, "the first cut can be had" if kept else f"{copy}, which the first drop left, is in no folder, history or quarantine"


play(story)
