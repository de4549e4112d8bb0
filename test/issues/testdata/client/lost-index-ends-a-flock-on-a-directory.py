#!/usr/bin/env python3
""""Locks on whole files and directories hold in every case, until their holders let go" (docs/farm.md).

A job holds flocks on a directory and on an ignored file when the client is killed and comes back without its index.
A second job must still be kept out. CONTROL=1: the index is left alone.
"""
import os
import shutil
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo, run


def test(demo, a, b):
    a.sh("mkdir queue; echo '*.pid' > .vouchignore; echo 1 > job.pid")
    demo.settle()
    holder = demo.start("flock", a / "queue", "flock", a / "job.pid", "sh", "-c", "echo locked; read x", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(holder.stdout.readline() == b"locked\n", "the first job got no lock")
    a.stop(signal.SIGKILL)
    if not CONTROL:
        shutil.rmtree(a.state / "index")
    a.start()
    demo.settle()
    given(holder.poll() is None and (a / "queue").is_dir(), "the holder or the directory has gone")
    free = [name for name in ("queue", "job.pid") if os.path.exists(a / name) and not run("flock", "-n", a / name, "true", check=False).returncode]
    expect(not free, f"after a lost index, a second program got the flocks that the first still holds on {free}")
    return "the locks outlasted the client"


play_on_demo(test)
