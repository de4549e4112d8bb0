#!/usr/bin/env python3
"""Two programs each save a third of a file, and fail 6 s later. Meanwhile a line is appended to one file, and the other is copied over a good one.
CONTROL=1: nothing touches them meanwhile."""
import os
import sys
import time

from harness import CONTROL, expect, given, play_on_demo

WRITER = "import sys, time\nwith open(sys.argv[1], 'w') as f: f.write(sys.argv[1] * 100)\ntime.sleep(6)\nsys.exit(1)"


def test(demo, a, b):
    a.sh("for f in appended source copy; do seq 1000 > $f; done"), demo.settle()
    writers = [demo.start(sys.executable, "-c", WRITER, name, cwd=a.shared) for name in ("appended", "source")]
    time.sleep(3.5)
    if not CONTROL:
        a.sh("echo end >> appended"), a.sh("cp source copy")
    given([writer.wait() for writer in writers] == [1, 1], "the writers did not fail")
    time.sleep(1.5), demo.settle()
    silent = sorted(name for name, text in b.files().items() if b"1000" not in text and os.getxattr(b / name, "user.vouch.state") != b"doubted")
    expect(not silent, f"a failed program's part replaced {silent} on dev2, with no mark")
    return "every part is marked"


play_on_demo(test)
