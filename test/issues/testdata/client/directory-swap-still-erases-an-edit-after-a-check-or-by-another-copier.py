#!/usr/bin/env python3
"""One script copies a directory, a colleague saves in the original, and the script swaps the two and deletes the old one.
It checks the old site through a pipe first, or copies with Python or with hard links. The save must be kept. CONTROL=1: plain `cp -a`, and no check.
"""
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo

JOBS = {
    "checked": ("cp -a site site.new", "diff -r site site.new | wc -l"),
    "searched": ("cp -a site site.new", "grep -rl TODO site | wc -l"),
    "python": (f"{sys.executable} -c 'import shutil; shutil.copytree(\"site\", \"site.new\")'", "true"),
    "linked": ("cp -al site site.new", "true"),
}


def test(demo, a, b):
    b.sh(f"for d in {' '.join(JOBS)}; do mkdir -p $d/site; echo first >$d/site/page; done")
    demo.settle()
    scripts = []
    for name, steps in JOBS.items():
        copy, check = ("cp -a site site.new", "true") if CONTROL else steps
        scripts.append(demo.start("bash", "-ec", f"{copy}; echo; read _; {check}; mv site site.old; mv site.new site; rm -r site.old; true",
                                  cwd=a / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        scripts[-1].stdout.readline()
    demo.settle()
    b.sh("sed -i s/first/theirs/ */site/page")
    demo.settle()
    for script in scripts:
        script.communicate(b"\n")
        given(script.returncode == 0, "a script failed")
    time.sleep(1)
    demo.settle()
    lost = [name for name in JOBS if b"theirs\n" not in b.files(name).values() and name not in str(a.says() + b.says())]
    expect(not lost, f"the colleague's save is in no file, and nobody is told: {lost}")
    return "it is kept"


play_on_demo(test)
