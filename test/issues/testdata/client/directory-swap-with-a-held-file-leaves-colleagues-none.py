#!/usr/bin/env python3
"""A script builds site.new, where the program that writes one page fails, so that is held. It then swaps the directories and deletes the old one.
Others must keep the last good page. CONTROL=1: it moves the page alone.
"""
import sys
import time

from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    a.sh("mkdir site; seq 30 > site/page")
    demo.settle()
    swap = "mv site/page page.old; mv site.new/page site/page; rm page.old" if CONTROL else "mv site site.old; mv site.new site; rm -r site.old"
    a.sh(f"mkdir site.new; {sys.executable} -c 'print(\"half\"); exit(1)' > site.new/page || true; {swap}")
    time.sleep(2)
    demo.settle()
    files = b.files()
    expect(any(data.endswith(b"30\n") for data in files.values()), f"the colleague has no page at all: {files}; status says {[s[:80] for s in a.says() + b.says()]}")
    return "they keep the good one"


play_on_demo(test)
