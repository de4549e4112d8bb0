#!/usr/bin/env python3
"""After a lost index, nothing found on the disk is uploaded.

dev1 has an ignored .DS_Store in two directories. While it is off, a colleague renames one and deletes the other. It
starts without its index. Neither old name may come back for the colleague. CONTROL=1: the index is left alone.
"""
import shutil

from harness import CONTROL, expect, facts, play_on_demo


def test(demo, a, b):
    a.sh("mkdir -p draft/shots junk; echo 1 > draft/shots/a; echo 2 > junk/b; echo x | tee draft/shots/.DS_Store junk/.DS_Store")
    demo.settle()
    a.stop()
    b.sh("mv draft final; rm -r junk")
    b.wait()
    if not CONTROL:
        shutil.rmtree(a.state / "index")
    a.start()
    demo.settle()
    names = sorted(facts(b.shared))
    expect(names == ["final", "final/shots", "final/shots/a"], f"dev1 uploaded directories that it found on its disk: dev2 now has {names}")
    return "nothing was uploaded"


play_on_demo(test)
