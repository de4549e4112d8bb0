#!/usr/bin/env python3
"""A job has a flock on a log, which is then rotated. The client is restarted with its index lost.
The rotated log must stay locked, and the new one free. CONTROL=1: the index is kept.
"""
import shutil
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo, run


def test(demo, a, b):
    a.sh("echo 1 > app.log")
    demo.settle()
    holder = demo.start("flock", a / "app.log", "sh", "-c", "echo locked; read x", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(holder.stdout.readline() == b"locked\n", "the job got no lock")
    a.sh("mv app.log app.log.1; echo 2 > app.log")
    demo.settle()
    locked = lambda: [name for name in ("app.log", "app.log.1") if run("flock", "-n", a / name, "true", check=False).returncode]
    given(locked() == ["app.log.1"], "the lock did not follow its file")
    a.restart(signal.SIGKILL, lambda: CONTROL or shutil.rmtree(a.state / "index"))
    demo.settle()
    expect(locked() == ["app.log.1"], f"the job has app.log.1, but what is locked is {locked()}")
    return "the lock stayed with its file"


play_on_demo(test)
