#!/usr/bin/env python3
"""A restore loses Ben's file of 40 MiB and its second name. Ana has both, pinned, and 15 MiB free. She saves a note.
CONTROL=1: the file has one name."""
from scenes import *


def story(w):
    c = small(w)
    ana, ben = on_disk(c, "ana", 250), c.device("ben")
    put(ben.shared + "/.vouchignore", "cache/\n"), settle(ben, ana), do(ana, "pin", ana.shared), c.back_up()
    put(ben.shared + "/big.raw", os.urandom(40 << 20)), settle(ben, ana)
    CONTROL or ana.sh("ln shared/big.raw shared/link.raw")
    settle(ana), ben.stop(), fill(ana.disk, 15 << 20)
    c = c.successor().load().open()
    cy = c.device("cy")
    put(ana.shared + "/from-ana.txt", "note"), put(cy.shared + "/from-cy.txt", "note")
    crossed = lambda: (os.path.exists(cy.shared + "/from-ana.txt"), os.path.exists(ana.shared + "/from-cy.txt"))
    right = until(lambda: all(crossed()), 60, 1)
    say(words(ana))
    return right, "her note left: %s; a colleague's arrived: %s" % crossed()


main(story)
