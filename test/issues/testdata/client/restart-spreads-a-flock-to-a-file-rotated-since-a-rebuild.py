#!/usr/bin/env python3
"""A flock holds its own file, and no other (docs/using.md).

The index was once rebuilt. Later a log is rotated, a program locks the new log, and the client is restarted by SIGHUP.
The rotated log must be free. CONTROL=1: the index was never lost.
"""
import shutil
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo, run


def test(demo, a, b):
    a.sh("echo 1 > app.log")
    demo.settle()
    a.restart(meanwhile=lambda: CONTROL or shutil.rmtree(a.state / "index"))
    demo.settle()
    a.sh("mv app.log app.1; echo 2 > app.log")
    demo.settle()
    holder = demo.start("flock", a / "app.log", "sh", "-c", "echo locked; read x", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(holder.stdout.readline() == b"locked\n", "the job got no lock")
    is_free = lambda: not run("flock", "-n", a / "app.1", "true", check=False).returncode
    given(is_free(), "the rotated log was locked already")
    a.restart(signal.SIGHUP)
    demo.settle()
    expect(is_free(), "after a restart, the flock on app.log also keeps programs out of app.1")
    return "the rotated log is free"


play_on_demo(test)
