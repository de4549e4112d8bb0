#!/usr/bin/env python3
"""Two programs that the client may not inspect each lock one byte of a file, and then ask for the other's.
A disk gives one of them EDEADLK. CONTROL=1: they can be inspected."""
import sys

from harness import CONTROL, Other, eventually, given, play, put, settle, small

LOCKER = """import ctypes, fcntl, os, sys
ctypes.CDLL(None).prctl(4, int(sys.argv[3]), 0, 0, 0)
f, mine = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
fcntl.lockf(f, fcntl.LOCK_EX, 1, mine); print('locked'); input(); print('asking')
fcntl.lockf(f, fcntl.LOCK_EX, 1, 1 - mine)"""
PLAIN = ("setpriv", "--bounding-set", "-sys_ptrace")  # As an ordinary user's programs are.


def story(w):
    ana = small(w).device("ana")
    put(f"{ana.shared}/table", "rows"), settle(ana), ana.stop()
    ana.before = PLAIN
    settle(ana.start())
    both = [Other(w, *PLAIN, sys.executable, "-u", "-c", LOCKER, f"{ana.shared}/table", str(i), str(int(CONTROL))) for i in (0, 1)]
    given([p.hear() for p in both] == ["locked"] * 2, "no lock")
    [p.go() for p in both]
    ended = eventually(lambda: not any(p.alive() for p in both), 40)
    return ended, "the deadlock was broken" if ended else "both still wait after 40 s"


play(story)
