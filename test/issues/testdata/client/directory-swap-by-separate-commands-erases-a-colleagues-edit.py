#!/usr/bin/env python3
"""A person copies site to site.new and edits the copy. A colleague edits site/page. The person swaps the directories, and deletes the old one.
The colleague's unread edit must be in a file, or at least a mark must tell them. CONTROL=1: it copies the files back instead.
"""
import time

from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    a.sh("mkdir site; seq 30 > site/page")
    demo.settle()
    swap = "cp -a site.new/. site; rm -r site.new" if CONTROL else "mv site site.old; mv site.new site; rm -r site.old"
    a.sh("cp -a site site.new; echo mine >> site.new/page")
    demo.settle()
    b.sh("echo theirs >> site/page")
    demo.settle()
    a.sh(swap)
    time.sleep(1)
    demo.settle()
    files = b.files()
    expect(any(b"theirs" in data for data in files.values()) or b.says(), f"the colleague's edit is in none of {sorted(files)}, and nobody is told: {a.says()}")
    return f"it is kept or marked: {sorted(files)}"


play_on_demo(test)
