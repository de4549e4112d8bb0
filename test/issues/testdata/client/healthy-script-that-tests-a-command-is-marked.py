#!/usr/bin/env python3
"""Under `set -e`, a script writes two new, whole files. Each tests a command with `||`, and it exits 0. Neither may be marked.
CONTROL=1: the tested command succeeds.
"""
import sys
import time

from harness import CONTROL, expect, need, play_on_demo


def test(demo, a, b):
    need("git")
    ask = "git --version" if CONTROL else "git describe"
    module = "os" if CONTROL else "absent"
    a.sh(f"{{ echo version; {ask} 2>/dev/null || echo none; }} > version.txt")
    a.sh(f"for m in sys {module} os; do {sys.executable} -c \"import $m\" 2>/dev/null && echo $m yes || echo $m no; done > modules.txt")
    time.sleep(1)
    demo.settle()
    expect(not a.says(), f"whole files are doubted: {[s[:130] for s in a.says()]}")
    return "neither is marked"


play_on_demo(test)
