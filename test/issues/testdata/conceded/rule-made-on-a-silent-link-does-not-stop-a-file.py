#!/usr/bin/env python3
"""The gateway goes silent. Ana saves a file, and ignores it 1 s later. The gateway dies without having read the commit, and
returns 30 s later. CONTROL=1: she does both once her device knows that it is offline."""
import signal
import time

from harness import CONTROL, play, put, settle, small


def story(w):
    c = small(w)
    ana, gateway = c.device("ana"), c["gateway1"]
    put(f"{ana.shared}/.vouchignore", "*.o\n"), settle(ana)
    gateway.send(signal.SIGSTOP)
    time.sleep(20 if CONTROL else 0)
    put(f"{ana.shared}/payroll.csv", "SECRET\n")
    time.sleep(1)
    put(f"{ana.shared}/.vouchignore", "*.o\npayroll.csv\n")
    time.sleep(30)
    gateway.kill(), c.start("gateway"), settle(ana)
    ben = c.device("ben")
    leaked = "payroll.csv" in ben.tree() or ben.history("shared/payroll.csv")
    return not leaked, "payroll.csv was sent 30 s after it was ignored, though no server had seen it" if leaked else "the file stayed"


play(story)
