#!/usr/bin/env python3
"""A script copies site to site.new and edits the copy. A colleague edits site/page. The script swaps the directories, and deletes the old one.
The colleague's unread edit must be in a file, or at least a mark must tell them. CONTROL=1: it copies the files back instead.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    a.sh("mkdir site; seq 30 > site/page")
    demo.settle()
    swap = "cp -a site.new/. site; rm -r site.new" if CONTROL else "mv site site.old; mv site.new site; rm -r site.old"
    script = demo.start("bash", "-ec", f"cp -a site site.new; echo mine >> site.new/page; echo; read _; {swap}", cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    demo.settle()
    b.sh("echo theirs >> site/page")
    demo.settle()
    script.communicate(b"\n")
    given(script.returncode == 0, "the script failed")
    time.sleep(1)
    demo.settle()
    files = b.files()
    expect(any(b"theirs" in data for data in files.values()) or b.says(), f"the colleague's edit is in none of {sorted(files)}, and nobody is told: {a.says()}")
    return f"it is kept or marked: {sorted(files)}"


play_on_demo(test)
