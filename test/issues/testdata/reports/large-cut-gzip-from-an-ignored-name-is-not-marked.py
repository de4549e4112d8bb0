#!/usr/bin/env python3
"""With `*.part` ignored, a download that ends early is renamed to its real name. A cut gzip of over 32 MiB is then never checked.

CONTROL=1: there is no rule.
"""
import gzip
import os

from harness import CONTROL, expect, play_on_demo, until
from saves import state


def test(demo, a, b):
    a.sh(f"echo '{'*.o' if CONTROL else '*.part'}' > .vouchignore")
    demo.settle()
    whole = gzip.compress(os.urandom(40 << 20), 1)
    for name, size in ("small.tar.gz", 1 << 20), ("large.tar.gz", 34 << 20):
        (demo.plain / "cut").write_bytes(whole[:size])
        a.sh(f"cat {demo.plain}/cut > {name}.part; sleep 0.5; mv {name}.part {name}")
    demo.settle()
    for name in "small.tar.gz", "large.tar.gz":
        expect(until(lambda: state(a, name) in ("held", "doubted"), 15), f"the cut {name} is {state(b, name)} on the colleague's device, with no mark")
    return "both cut archives were marked"


play_on_demo(test)
