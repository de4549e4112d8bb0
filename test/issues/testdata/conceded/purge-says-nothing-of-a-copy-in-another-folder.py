#!/usr/bin/env python3
"""Ana saves a secret in a wide folder by mistake, and moves it to a narrow one. It is purged there. It is right if the command
names the other folder or the bytes are gone. CONTROL=1: the move is within the narrow folder."""
from harness import CONTROL, holding, play, put, say, settle, small


def story(w):
    c = small(w, "everyone")
    ana, ben = c.device("ana", "shared", "everyone"), c.device("ben", "everyone")
    first = "shared/draft.csv" if CONTROL else "everyone/payroll.csv"
    put(f"{ana.mount}/{first}", "SECRET,ana,90000\n"), settle(ana)
    ana.dash(f"mv {first} shared/payroll.csv"), settle(ana)
    r = c.admin("purge", "shared/payroll.csv", "--yes", check=False)
    say(r.stdout, r.stderr, c.must("gc"))
    settle(ana, ben), ben.vouch("restore", f"{ben.mount}/everyone/payroll.csv", check=False)
    wrong = holding(ben.mount, "SECRET") and "everyone" not in r.stdout + r.stderr
    return not wrong, "Ben restored the purged file from the folder that it was moved out of, which the purge did not name" if wrong else "it is gone, or was named"


play(story)
