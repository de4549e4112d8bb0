#!/usr/bin/env python3
"""The client is told, in a private mount namespace, that its container has 256 MiB. Offline, files are renamed for up to 90 s.
It is right if they are refused, or the client stays within that. CONTROL=1: it is connected, and waits for each round."""
import ctypes
import os
import re
import time

from harness import CONTROL, given, play, run, say, settle, small, words


def story(w):
    c = small(w)
    given(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
    run("mount", "--make-rslave", "/"), run("mount", "-t", "tmpfs", "limits", "/sys/fs/cgroup")
    open("/sys/fs/cgroup/memory.max", "w").write(f"{256 << 20}\n")
    ana, count, name = c.device("ana"), 0, lambda i, n: f"{ana.shared}/{i}.{n}." + "x" * 200
    ana.dash("cd shared; for i in $(seq 0 4999); do echo $i > $i.0.%s; done" % ("x" * 200))
    settle(ana), ana.stop(), settle(ana.start()), CONTROL or ana.vouch("pause").stdout
    memory = lambda: int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{ana.pid}/status").read())[1]) >> 10
    end = time.monotonic() + 90
    try:
        while memory() <= 300 and time.monotonic() < end:
            for i in range(5000):
                os.rename(name(i, count), name(i, count + 1))
            count += 1
            CONTROL and ana.in_sync()
    except OSError as e:
        return ana.alive(), f"a rename was refused at {memory()} MiB: {e.strerror}"
    took = memory()
    say(words(ana))
    return took <= 300, f"{count * 5000} renames were taken, and the client has {took} MiB of its container's 256"


play(story)
