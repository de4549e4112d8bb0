#!/usr/bin/env python3
"""A failed program leaves half a table, which is held. One command sorts that into an ignored file, and the next packs that over a good result.
The result must be held or marked. CONTROL=1: the file between them is not ignored.
"""
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, a, b):
    a.sh(f"echo '{'*.other' if CONTROL else '*.sorted'}' >.vouchignore; seq 9999 >table; sort table | gzip -n >result.gz")
    demo.settle()
    good = b.files()["result.gz"]
    a.sh(f"{sys.executable} -c 'open(\"table\", \"w\").write(\"\".join(f\"row {{i}}\\n\" for i in range(500))); exit(1)' || true")
    given(until(lambda: a.status()["held"]), "the table is not held")
    a.sh("sort table >table.sorted")
    time.sleep(1)
    a.sh("gzip -nc table.sorted >result.gz")
    time.sleep(2)
    demo.settle()
    expect(b.files()["result.gz"] == good or "result.gz" in str(a.says() + b.says()), "a result made from half a table replaced the good one with no mark")
    return "it is held or marked"


play_on_demo(test)
