#!/usr/bin/env python3
"""farms.md#restarts says that working directories "go on" across a SIGTERM of a client that is root.

A job on the host has its working directory in the mount, over `systemctl stop` and `start`. From then on getcwd fails there for good,
and with it git, make, realpath and Python's os.path.abspath. CONTROL=1 restarts by SIGHUP.
"""
import os
import signal
import subprocess
import time

from boxes import hand_over
from harness import CONTROL, expect, given, play_on_demo


def test(demo, node):
    given(os.geteuid() == 0, "it needs root")
    node.sh("mkdir job; echo scene > job/scene.txt")
    demo.settle()
    job = demo.start("sh", "-c", "read _; cat scene.txt; realpath scene.txt", cwd=node / "job", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    hand_over(node, signal.SIGHUP if CONTROL else signal.SIGTERM)
    demo.settle()
    given((node / "job/scene.txt").exists(), "the mount is not back")
    time.sleep(2)
    said = job.communicate("\n", 30)[0]
    expect(said.split() == ["scene", str(node / "job/scene.txt")], f"once the client was back, `cat scene.txt; realpath scene.txt` said {said!r}")
    return "the working directory kept its path"


play_on_demo(test, devices=1)
