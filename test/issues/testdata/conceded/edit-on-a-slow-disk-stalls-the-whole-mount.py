#!/usr/bin/env python3
"""Each write to one large file's stored bytes takes 6 s (strace). It is edited in place, and again while that is being applied.
Another program times its opens of an unrelated file. CONTROL=1: a read takes the second edit's place."""
import glob
import os
import time

from harness import CONTROL, dash, eventually, play, put, python, settle, small, trace

WRITES = "write,pwrite64,pwritev,pwritev2,copy_file_range,fsync,fdatasync"
OPENER = "import os, sys, time\nend, worst = time.time() + 15, 0\nwhile (t := time.time()) < end:\n os.close(os.open(sys.argv[1], os.O_RDONLY)); worst = max(worst, time.time() - t); time.sleep(0.1)\nprint(worst)"


def story(w):
    ana = small(w).device("ana")
    big, other = f"{ana.shared}/big.raw", f"{ana.shared}/other.txt"
    put(big, os.urandom(16 << 20)), put(other, "text"), settle(ana), time.sleep(2)
    stored = next(p for p in glob.glob(f"{ana.state}/store/*") if os.lstat(p).st_size == 16 << 20)
    slow = trace(w, ana, "-P", stored, "-e", "trace=" + WRITES, "-e", f"inject={WRITES}:delay_enter=6s")
    timer = python(w, OPENER, other)
    edit = f"echo EDIT | dd of={big} bs=1M seek=1 conv=notrunc status=none"
    dash(edit, check=False)
    eventually(lambda: "EDIT" in open(f"{ana.log}.strace").read(), 10), time.sleep(0.5)
    dash(f"head -c 9 {big} >/dev/null" if CONTROL else edit, check=False)
    worst = float(timer.hear())
    slow.stop()
    return worst < 3, f"the slowest open of the unrelated file took {worst:.2f} s"


play(story)
