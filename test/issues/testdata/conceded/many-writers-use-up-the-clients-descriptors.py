#!/usr/bin/env python3
"""The client may have 256 descriptors, and 300 processes each have a file open for writing. It is right if a colleague's save
arrives meanwhile, and every save that succeeded is sent. CONTROL=1: it may have 1,024."""
import contextlib
import re
import subprocess
import time

from harness import CONTROL, Other, Wrong, all_in_sync, eventually, given, play, put, read, settle, small


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    ana.stop()
    ana.before = ("prlimit", "--nofile=%d" % (1024 if CONTROL else 256))
    try:
        settle(ana.start())
    except Wrong:
        given(not ana.alive() and re.search("descriptor|limit", ana.tail()), "the client did not start")
        return True, "the client refuses such a limit"
    writers = {f"{i}.txt": Other(w, "dd", f"of={ana.shared}/{i}.txt", "bs=5", "status=none", stdout=subprocess.DEVNULL, text=False, bufsize=0).proc for i in range(300)}
    for p in writers.values():
        with contextlib.suppress(OSError):
            p.stdin.write(b"work\n")
    time.sleep(5)
    put(f"{ben.shared}/news", "news")
    arrived = eventually(lambda: read(f"{ana.shared}/news") == b"news", 15, 1)
    [p.stdin.close() for p in writers.values()]
    good = {n for n, p in writers.items() if p.wait(60) == 0}
    all_in_sync(ana, ben, seconds=20)
    unsent = good - {n for n, text in ben.tree().items() if text == "work\n"}
    return arrived and not unsent, f"{300 - len(good)} writers failed, {len(unsent)} good saves were not sent, and a colleague's save {'could' if arrived else 'could not'} be read meanwhile"


play(story)
