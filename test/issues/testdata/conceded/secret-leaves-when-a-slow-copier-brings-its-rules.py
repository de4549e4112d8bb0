#!/usr/bin/env python3
"""One tar unpacks a project from a slow source: server.key first, and the .vouchignore that lists it 12 s later.
CONTROL=1: 2 s later."""
import tarfile
import time

from harness import CONTROL, Other, given, holding, play, settle, small


def member(name, data):
    info = tarfile.TarInfo("app/" + name)
    info.size = len(data)
    return info.tobuf() + data + bytes(-len(data) % 512)


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    tar = Other(w, "tar", "-x", "-b1", "-C", ana.shared, text=False, bufsize=0).proc
    tar.stdin.write(member("server.key", b"SECRET\n"))
    for i in range(4 if CONTROL else 24):
        tar.stdin.write(member(f"{i}.txt", b"source\n")), time.sleep(0.5)
    tar.communicate(member(".vouchignore", b"*.key\n") + bytes(1024))
    given(tar.returncode == 0, "tar failed")
    settle(ana, ben)
    leaked = holding(ben.shared, "SECRET")
    return not leaked, "server.key reached Ben while tar was still at work" if leaked else "the key stayed"


play(story)
