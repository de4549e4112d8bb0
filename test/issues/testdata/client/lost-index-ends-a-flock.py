#!/usr/bin/env python3
"""Locks on whole files "hold in every case, until their holders let go" (docs/farm.md).

`flock job.lock COMMAND` is running when the client is killed and comes back without its index. A second job must
still be kept out. CONTROL=1: the index is left alone.
"""
import shutil
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo, run


def test(demo, a, b):
    a.sh("touch job.lock")
    demo.settle()
    holder = demo.start("flock", a / "job.lock", "sh", "-c", "echo locked; read x", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(holder.stdout.readline() == b"locked\n", "the first job got no lock")
    a.stop(signal.SIGKILL)
    if not CONTROL:
        shutil.rmtree(a.state / "index")
    a.start()
    demo.settle()
    given(holder.poll() is None, "the holder has ended")
    expect(run("flock", "-n", a / "job.lock", "true", check=False).returncode, "after a lost index, a second program got the flock that the first still holds")
    return "the lock outlasted the client"


play_on_demo(test)
