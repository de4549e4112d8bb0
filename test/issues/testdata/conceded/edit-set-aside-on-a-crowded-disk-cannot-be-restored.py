#!/usr/bin/env python3
"""A program dies after editing a 40 MiB file in place, with 15 MiB free. The edit is set aside. Room is made, and the file
is still at the revision that was edited. What is set aside is recoverable. CONTROL=1: the disk has room."""
import os

from harness import CONTROL, eventually, fill, given, on_disk, play, put, python, read, settle, small


def story(w):
    ana, data = on_disk(small(w), "ana", 250), os.urandom(40 << 20)
    path, wanted = f"{ana.shared}/scene.raw", data[:5000000] + b"EDIT" + data[5000004:]
    put(path, data)
    ana.vouch("pin", path)
    settle(ana)
    CONTROL or fill(ana.disk, 15 << 20)
    python(w, "import os, sys; f = os.open(sys.argv[1], os.O_RDWR); os.pwrite(f, b'EDIT', 5000000); os.fsync(f); os.kill(os.getpid(), 9)", path).proc.wait()
    given(eventually(lambda: ana.status()["held"] or ana.quarantine(), 15), "the edit was not held")
    ana.vouch("discard", path, check=False)
    given(eventually(ana.quarantine, 15), "nothing was set aside")
    CONTROL or os.unlink(f"{ana.disk}/filler")
    item = ana.quarantine()[0]["id"]
    r = ana.vouch("quarantine", "restore", item, check=False)
    r.returncode and ana.vouch("quarantine", "restore", item, "--to", f"{w.root}/copy", check=False)
    right = wanted in (read(path), read(f"{w.root}/copy"))
    return right, "the edited file came back" if right else "neither restore nor --to gives the edited file: " + r.stderr.strip()


play(story)
