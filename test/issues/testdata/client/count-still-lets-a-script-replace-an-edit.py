#!/usr/bin/env python3
"""A script writes $v to a file through a wrapper, or then renames its directory. A colleague adds a line, and the script counts the file and writes $v again.
The line must be kept, or the save marked. CONTROL=1: no count.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo

JOBS = {"wrapped": "mkdir d; echo $v | timeout 5 tee d/f >/dev/null", "renamed": "mkdir c; echo $v >c/f; sleep 1; mv c d"}


def test(demo, a, b):
    a.sh("mkdir " + " ".join(JOBS))
    count, scripts = "true" if CONTROL else "n=$(wc -l <d/f)", []
    for name, write in JOBS.items():
        scripts.append(demo.start("bash", "-ec", f"v=one; {write}; echo; read _; {count}; echo $v again >d/f; true",
                                  cwd=a / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        scripts[-1].stdout.readline()
    demo.settle()
    b.sh("for f in */d/f; do echo theirs >>$f; done")
    demo.settle()
    for script in scripts:
        script.communicate(b"\n")
        given(script.returncode == 0, "a script failed")
    time.sleep(1)
    demo.settle()
    lost = [name for name in JOBS if b"theirs" not in b"".join(b.files(name).values()) and name not in str(a.says() + b.says())]
    expect(not lost, f"the colleague's line is gone with no copy or mark: {lost}")
    return "it is kept or marked"


play_on_demo(test)
