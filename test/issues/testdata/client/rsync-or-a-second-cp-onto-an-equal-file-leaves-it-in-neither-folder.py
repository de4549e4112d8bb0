#!/usr/bin/env python3
"""Two folders have the same files. A colleague deletes the archive's as duplicates, and that reaches the servers first.
Offline, someone moves theirs over them: one with rsync, and one with cp and rm, which they had also copied there before.
Each must be in some folder. CONTROL=1: they use mv.
"""
import time

from harness import CONTROL, expect, need, play_on_demo
from twofolders import folders


def test(demo, a, b):
    need("rsync")
    folders(demo, "archive")
    b.sh("for f in by-rsync by-cp ../archive/by-rsync; do (seq 1000; basename $f) > $f; done")
    demo.settle()
    a.sh("cp by-cp ../archive")
    demo.settle()
    a.pause()
    b.sh("rm ../archive/by-*")
    b.wait()
    a.sh("mv by-* ../archive" if CONTROL else "rsync --remove-source-files by-rsync ../archive; cp by-cp ../archive; rm by-cp")
    time.sleep(1)
    a.resume()
    demo.settle()
    lost = sorted({"by-rsync", "by-cp"} - set(b.files()) - set(b.files("../archive")))
    expect(not lost, f"{lost} are in neither folder; quarantine has {a.quarantined()}, and status says {a.says() + b.says()}")
    return "both are kept"


play_on_demo(test)
