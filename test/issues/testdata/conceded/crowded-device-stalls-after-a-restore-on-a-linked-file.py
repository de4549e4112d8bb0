#!/usr/bin/env python3
"""A restore loses Ben's file of 40 MiB and its second name. Ana has both, pinned, and 15 MiB free. She saves a note.
CONTROL=1: the file has one name."""
import os

from harness import CONTROL, eventually, fill, on_disk, play, put, say, settle, small, words


def story(w):
    c = small(w)
    ana, ben = on_disk(c, "ana", 250), c.device("ben")
    put(f"{ben.shared}/.vouchignore", "cache/\n"), settle(ben, ana), ana.vouch("pin", ana.shared), c.back_up()
    put(f"{ben.shared}/big.raw", os.urandom(40 << 20)), settle(ben, ana)
    CONTROL or ana.dash("ln shared/big.raw shared/link.raw")
    settle(ana), ben.stop(), fill(ana.disk, 15 << 20)
    c = c.successor().load().open()
    cy = c.device("cy")
    put(f"{ana.shared}/from-ana.txt", "note"), put(f"{cy.shared}/from-cy.txt", "note")
    crossed = lambda: (os.path.exists(f"{cy.shared}/from-ana.txt"), os.path.exists(f"{ana.shared}/from-cy.txt"))
    right = eventually(lambda: all(crossed()), 60, 1)
    say(words(ana))
    return right, "her note left: %s; a colleague's arrived: %s" % crossed()


play(story)
