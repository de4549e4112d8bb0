#!/usr/bin/env python3
"""A job runs under `flock jobs.txt`, a file that was last saved by rename. The client is killed and its index lost. A second job must wait.

CONTROL=1: it was saved in place. STOP=1: the client is stopped in order.
"""
import os
import shutil
import subprocess
import time

from harness import CONTROL, Cluster, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for script in "echo 1 > jobs.txt", "echo 2 > jobs.txt" if CONTROL else "sed -i s/1/2/ jobs.txt":
        sh(ana, script)
        settle(ana)
    job = subprocess.Popen(["flock", "-F", f"{ana.shared}/jobs.txt", "sleep", "60"], cwd="/")
    try:
        time.sleep(1)
        settle(ana)
        given(sh(ana, "flock -n jobs.txt true").returncode, "the lock was not taken")
        ana.stop() if os.environ.get("STOP") else ana.kill()
        shutil.rmtree(f"{ana.state}/index")
        settle(ana.start())
        given(job.poll() is None and os.path.exists(f"{ana.shared}/jobs.txt"), "the job or its file has gone")
        second = sh(ana, "flock -n jobs.txt true").returncode == 0
        return not second, f"a second job {'gets' if second else 'is refused'} the lock that the first holds"
    finally:
        job.kill()


play(story)
