#!/usr/bin/env python3
"""Ana saves a secret in a wide folder by mistake, and moves it to a narrow one. It is purged there. It is right if the command
names the other folder or the bytes are gone. CONTROL=1: the move is within the narrow folder."""
from scenes import *


def story(w):
    c = small(w, "everyone")
    ana, ben = c.device("ana", "shared", "everyone"), c.device("ben", "everyone")
    first = "shared/draft.csv" if CONTROL else "everyone/payroll.csv"
    put(f"{ana.mount}/{first}", "SECRET,ana,90000\n"), settle(ana)
    ana.sh(f"mv {first} shared/payroll.csv"), settle(ana)
    r = c.admin("purge", "shared/payroll.csv", "--yes")
    say(r.stdout, r.stderr, c.must("gc"))
    settle(ana, ben), ben.cmd("restore", ben.mount + "/everyone/payroll.csv")
    wrong = holding(ben.mount, "SECRET") and "everyone" not in r.stdout + r.stderr
    return not wrong, "Ben restored the purged file from the folder that it was moved out of, which the purge did not name" if wrong else "it is gone, or was named"


main(story)
