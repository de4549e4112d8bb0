#!/usr/bin/env python3
"""Two moves to another folder have read their originals, and the client restarts before they write their copies.
One goes through another disk, and a colleague adds a file meanwhile. The other's copy is held. Both originals must stay. CONTROL=1: no restart.
"""
import signal
import subprocess
import sys
import time

from harness import CONTROL, expect, play_on_demo
from twofolders import folders


def test(demo, a, b):
    folders(demo, "other")
    a.sh("mkdir shots; seq 30 > shots/old; seq 40 > notes")
    demo.settle()
    a.sh(f"cp -a shots {demo.plain}")
    failing = f"{sys.executable} -c 'import sys; print(sys.argv[1]); exit(1)'"
    script = f'text=$(cat notes); echo; read _; {failing} "$text" > ../other/notes; rm notes'
    mover = demo.start("bash", "-c", script, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    mover.stdout.readline()
    b.sh("echo theirs > shots/new")
    demo.settle()
    if not CONTROL:
        a.restart(signal.SIGHUP)
    mover.communicate(b"\n")
    a.sh(f"cp -a {demo.plain}/shots ../other; rm -r shots")
    time.sleep(2)
    demo.settle()
    lost = sorted({"shots/new", "notes"} - set(b.files()) - set(b.files("../other")))
    expect(not lost, f"the colleague has {lost} in neither folder; status says {[s[:80] for s in a.says() + b.says()]}")
    return "both stay"


play_on_demo(test)
