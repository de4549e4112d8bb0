#!/usr/bin/env python3
"""A restore loses a save that Ana has evicted. She returns while two block servers are down, which only makes saves queue (docs/guarantees.md).

Her folder must answer for the files on her own disk, and show a colleague's note. CONTROL=1: she has not evicted it.
"""
import os
import time

from harness import CONTROL, Other, eventually, play, put, settle, small, words


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(f"{ana.shared}/mine.txt", "on her disk"), settle(ana), c.back_up()
    put(f"{ana.shared}/big.raw", os.urandom(9 << 20)), settle(ana)
    CONTROL or ana.vouch("evict", f"{ana.shared}/big.raw").stdout
    ana.stop()
    c = c.successor().load().open()
    cy = c.device("cy")
    os.mkdir(f"{cy.shared}/from-cy"), settle(cy)
    c["block1"].kill(), c["block2"].kill()
    ana.start(), time.sleep(3)
    looks = [Other(w, "sh", "-c", line, ana.shared) for line in ("cat $0/mine.txt", "ls -d $0/from-cy")]
    eventually(lambda: not any(p.alive() for p in looks), 25)
    ends, said = [p.proc.poll() for p in looks], words(ana)
    c["block1"].start(), c["block2"].start()
    return ends == [0, 0], f"after up to 25 s, cat of her own file and ls of the colleague's directory have ended with {ends}; status: {said[:24]}"


play(story)
