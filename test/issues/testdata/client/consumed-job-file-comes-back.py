#!/usr/bin/env python3
"""A worker looks for a job file, finds it at its next look, takes it in and deletes it. It must stay deleted.
CONTROL=1: the worker does not look before the file is there."""
import os
import subprocess
import sys

from harness import CONTROL, forked, play_on_demo, save

PYTHON = "import os, subprocess, sys\nif sys.argv[1] == 'look': os.path.exists('job')\nprint(flush=True); input()\nassert os.path.exists('job')\n"
WORKERS = {
    "claimed, read and deleted": [sys.executable, "-c", PYTHON + "os.rename('job', 'job.tmp'); open('job.tmp').read(); os.remove('job.tmp')"],
    "copied by a child": [sys.executable, "-c", PYTHON + "subprocess.run(['cp', 'job', 'done']); os.remove('job')"],
    "a trigger found at the second poll": [sys.executable, "-c", PYTHON + "os.remove('job')"],
    "archived by tar": ["bash", "-ec", '[ $0 = look ] && [ -e job ] || true; echo; read x; tar cf done.tar job; rm job; true'],
}


def story(demo, a, b):
    back = []
    for i, (way, argv) in enumerate(WORKERS.items()):
        os.mkdir(f"{a.shared}/{i}")
        a.wait(), b.wait()
        worker = subprocess.Popen([*argv, "no" if CONTROL else "look"], cwd=f"{a.shared}/{i}", stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        worker.stdout.readline()
        forked(save, f"{b.shared}/{i}/job", b"render shot %d\n" % i, False)
        b.wait(), a.wait()
        worker.communicate(b"\n")
        assert worker.returncode == 0
        a.wait(), b.wait()
        if "job" in os.listdir(f"{b.shared}/{i}"):
            back.append(way)
    return not back, f"the job file came back: {back}" if back else "every consumed job file stayed deleted"


play_on_demo(story, limit=170)
