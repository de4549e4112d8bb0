#!/usr/bin/env python3
"""Offline, a device's disk fails. A rename, a deletion and a chmod succeed just then. The disk is mounted again, and the client
restarts. It is right if each failed, stands or is named. CONTROL=1: the disk does not fail."""
import contextlib
import fcntl
import os
import struct
import time

from harness import CONTROL, on_disk, play, put, read, run, say, settle, small, words


def story(w):
    ana = on_disk(small(w), "ana", 300, "ext4")
    for name in "moved", "deleted", "private":
        put(f"{ana.shared}/{name}.txt", name)
    settle(ana), ana.vouch("pause"), time.sleep(3)
    fd = os.open(ana.disk, os.O_RDONLY)
    CONTROL or fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 1))  # EXT4_IOC_SHUTDOWN
    os.close(fd)
    done = []
    for name, step in ("moved.txt", lambda p: os.rename(p, p + ".2")), ("deleted.txt", os.unlink), ("private.txt", lambda p: os.chmod(p, 0o700)):
        with contextlib.suppress(OSError):
            step(f"{ana.shared}/{name}"), done.append(name)
    time.sleep(4)
    say(done, words(ana))
    ana.stop()
    run("umount", "-l", ana.disk), run("cp", "--sparse=always", f"{ana.disk}.img", f"{ana.disk}.again")
    run("mount", "-o", "loop", f"{ana.disk}.again", ana.disk)
    ana.start().vouch("resume"), settle(ana)
    told = words(ana) + (read(f"{ana.state}/undone.txt") or b"").decode()
    say(told)
    silent = [n for n in done if os.path.exists(p := f"{ana.shared}/{n}") and not os.stat(p).st_mode & 0o100 and n not in told]
    return not silent, f"the changes of {silent} succeeded, and a restart 4 s later undid them without a word" if silent else "nothing was undone in silence"


play(story)
