#!/usr/bin/env python3
"""A script starts a list, and a colleague adds to it. The script counts its lines, copies all of it to an archive, and deletes it.
It must stay deleted. CONTROL=1: no count.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    count = "true" if CONTROL else "n=$(wc -l <orders)"
    script = demo.start("bash", "-ec", f"echo header >orders; echo; read _; {count}; cp orders archive; rm orders; true",
                        cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    demo.settle()
    b.sh("echo theirs >>orders")
    demo.settle()
    script.communicate(b"\n")
    given(script.returncode == 0, "the script failed")
    time.sleep(1)
    demo.settle()
    given(b.files()["archive"] == b"header\ntheirs\n", "the archive is not whole")
    expect("orders" not in b.files(), f"the archived list is back: {a.says()}")
    return "it stays deleted"


play_on_demo(test)
