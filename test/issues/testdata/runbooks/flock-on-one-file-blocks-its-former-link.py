#!/usr/bin/env python3
"""Ana keeps a hard link to a file, as `cp -al` does. Ben's next save parts the two. A flock on one must not block the other.

CONTROL=1: she keeps a copy.
"""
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
    ana, ben = c.device("ana"), c.device("ben")
    for d, script in (ana, "echo 1 > data"), (ben, "cat data; echo 2 > data"), (ana, "cp data kept" if CONTROL else "ln data kept"), (ben, "cat data; echo 3 > data"):
        given(sh(d, script).returncode == 0, script)
        settle(ana, ben)
        time.sleep(1.5)
    given(sh(ana, "cat data kept").stdout == "3\n2\n", "the two names were not parted")
    free = sh(ana, "flock data flock -w 3 kept true").returncode == 0
    return free, f"the files have other bytes and the inodes {sh(ana, 'stat -c %i data kept').stdout.split()}; a flock on one {'leaves the other free' if free else 'blocks the other'}"


play(story)
