#!/usr/bin/env python3
"""On a full disk a program stores through a mapping. Every call succeeds, and the bytes are lost. Room is made, and the client
restarts. It is right if the program hears an error, the bytes are kept, or status still names the file. CONTROL=1: the disk has room."""
import os
import time

from harness import CONTROL, aside, fill, on_disk, play, put, python, read, say, settle, small, words


def story(w):
    ana = on_disk(small(w), "ana", 100)
    path = f"{ana.shared}/table.bin"
    put(path, os.urandom(100_000))
    settle(ana)
    time.sleep(2)
    CONTROL or fill(ana.disk)
    p = python(w, "import mmap, sys\nwith open(sys.argv[1], 'r+b') as f:\n m = mmap.mmap(f.fileno(), 0); m[:8] = b'NEW-WORK'; m.close()", path)
    if p.proc.wait(60):
        return True, "the program was told"
    time.sleep(3)
    say("before the restart:", words(ana))
    CONTROL or os.unlink(f"{ana.disk}/filler")
    ana.in_sync(15), ana.stop(), ana.start().in_sync(15)
    say("after it:", words(ana))
    right = any(b"NEW-WORK" in b for b in [read(path), *aside(ana)]) or "table.bin" in words(ana)
    return right, "the save is kept or named" if right else "the program exited 0, its bytes are nowhere, and after a restart status says nothing"


play(story)
