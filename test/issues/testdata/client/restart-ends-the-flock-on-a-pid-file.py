#!/usr/bin/env python3
"""A lock on a whole file holds across every kind of restart, until its holder lets go.

A job guards itself in the usual way: exec 9>job.lock; flock -n 9; echo $$ >&9. It has run once before, so the
file is not empty. While it runs again the client is killed (HOW=TERM: stopped) and started. A second job must
still be kept out. CONTROL=1: the job writes no pid.
"""
import os
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo, run

JOB = "exec 9>job.lock; flock -n 9 || { echo refused; exit 0; }; " + ("" if CONTROL else "echo $$ >&9; ") + "echo locked; read x || true"


def test(demo, a, b):
    given(a.sh(JOB, stdin=subprocess.DEVNULL).stdout == "locked\n", "the first run got no lock")
    demo.settle()
    holder = demo.start("bash", "-c", JOB, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(holder.stdout.readline() == b"locked\n", "the second run got no lock")
    is_free = lambda: run("flock", "-n", "-E", "7", a / "job.lock", "true", check=False).returncode != 7
    given(not is_free(), "the lock keeps nobody out even before the restart")
    how = os.environ.get("HOW", "KILL")
    a.restart(getattr(signal, "SIG" + how))
    given(holder.poll() is None, "the holder has ended")
    expect(not is_free(), f"after SIG{how} and a new client, a second program got the flock that the first job still holds")
    return "the lock outlasted the client"


play_on_demo(test)
