#!/usr/bin/env python3
"""A colleague touches a file that a program has open to read. After a crash of the client that reader gets EIO, though the bytes never changed.

CONTROL=1 leaves the touch out.
"""
import subprocess

from harness import CONTROL, digest, expect, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("head -c 2M /dev/urandom > film/texture.raw")
    rig.settle()
    job = rig.world.start("bash", "-c", "exec 3<film/texture.raw; echo; read; sha256sum <&3 2>&1", cwd=ben.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    job.stdout.readline()
    if not CONTROL:
        ana.sh("touch film/texture.raw")
    rig.settle()
    ben.kill()
    ben.start()
    said = job.communicate("\n")[0]
    expect(said[:64] == digest(ana / "film/texture.raw"), f"the reader got: {said}")
    return "the reader went on"


play_on_network(test)
