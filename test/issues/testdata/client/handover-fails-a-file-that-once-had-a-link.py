#!/usr/bin/env python3
"""Across SIGHUP, readers and writers go on, unless their file was deleted, replaced or moved by a colleague.

A program has a file open. A snapshot is made with hard links (cp -al) and removed again, and then the client is
handed over. The program must go on reading and writing. CONTROL=1: the snapshot is a plain copy.
"""
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    a.sh("mkdir job; seq 1000 > job/input; echo begun > job/output")
    demo.settle()
    job = demo.start("bash", "-ec", "exec 3<input 4>>output; echo open; read x; wc -l <&3; echo more >&4", cwd=a / "job",
                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    given(job.stdout.readline() == b"open\n", "the job did not start")
    a.sh(f"cp -a{'' if CONTROL else 'l'} job snapshot; rm -r snapshot")
    demo.settle()
    a.restart(signal.SIGHUP)
    said = job.communicate(b"\n", 30)[0]
    expect(job.returncode == 0 and said == b"1000\n", f"after SIGHUP, a job whose files were neither deleted nor moved got: {said}")
    return "the job went on"


play_on_demo(test)
