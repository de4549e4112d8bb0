#!/usr/bin/env python3
"""A job runs under `flock jobs.txt`, a file that was last saved by rename. The client is killed and its index lost. A second job must wait.

CONTROL=1: it was saved in place. STOP=1: the client is stopped in order.
"""
from oplib import *


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        need(d.wait(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana = c.device("ana")
    for script in "echo 1 > jobs.txt", "echo 2 > jobs.txt" if CONTROL else "sed -i s/1/2/ jobs.txt":
        sh(ana, script)
        settle(ana)
    job = subprocess.Popen(["flock", "-F", ana.shared + "/jobs.txt", "sleep", "60"], cwd="/")
    try:
        time.sleep(1)
        settle(ana)
        need(sh(ana, "flock -n jobs.txt true").returncode, "the lock was not taken")
        ana.stop() if os.environ.get("STOP") else ana.kill()
        shutil.rmtree(ana.state + "/index")
        settle(ana.start())
        need(job.poll() is None and os.path.exists(ana.shared + "/jobs.txt"), "the job or its file has gone")
        second = sh(ana, "flock -n jobs.txt true").returncode == 0
        return not second, f"a second job {'gets' if second else 'is refused'} the lock that the first holds"
    finally:
        job.kill()


main(story)
