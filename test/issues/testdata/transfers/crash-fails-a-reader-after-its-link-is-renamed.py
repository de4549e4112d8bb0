#!/usr/bin/env python3
"""A program reads a file. A snapshot tool links that (cp -al) and renames the link. After a crash of the client the reader must go on (docs/farm.md).

HOW=xattr sets an attribute on the file instead, as a download manager or a tagger does. CONTROL=1 does neither.
"""
import os
import subprocess

from harness import CONTROL, digest, expect, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ben = join(rig, "ben", "film")
    ben.sh("head -c 2M /dev/urandom > film/texture.raw")
    rig.settle()
    job = rig.world.start("bash", "-c", "exec 3<film/texture.raw; echo; read; sha256sum <&3 2>&1", cwd=ben.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    job.stdout.readline()
    if os.environ.get("HOW") == "xattr" and not CONTROL:
        os.setxattr(ben / "film/texture.raw", "user.tag", b"red")
    elif not CONTROL:
        ben.sh("ln film/texture.raw film/snapshot.new; mv film/snapshot.new film/snapshot.raw")
    rig.settle()
    ben.kill()
    ben.start()
    said = job.communicate("\n")[0]
    expect(said[:64] == digest(ben / "film/texture.raw"), f"the reader got: {said}")
    return "the reader went on"


play_on_network(test)
