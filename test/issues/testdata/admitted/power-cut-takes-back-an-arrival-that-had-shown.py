#!/usr/bin/env python3
"""A device loses power just after `sync -f`, or just after it has shown an arrival. CONTROL=1: the file itself is synced, or the arrival is opened.

Its state is on an ext4 image of its own. The power cut is a copy of that image, which has only what had reached the disk.
"""
import os
import signal
import time

from harness import CONTROL, given, run
from routes import RIGHT, SILENT, main, route


def own_disk(s):
    image, state = s.out / "disk", s.out / "state"
    s.stop(), s.a.state.rename(state), s.a.state.mkdir()
    run("truncate", "-s", "4G", image), run("mkfs.ext4", "-q", "-N", "4096", "-J", "size=16", image)
    run("mount", "-o", "loop", image, s.a.state), run("cp", "-a", f"{state}/.", s.a.state)
    s.begin(), s.share("echo old >f"), time.sleep(4), run("sync", "-f", s.a.state)


def power_cut(s, offline=False):
    os.kill(s.a.pid, signal.SIGSTOP)
    run("cp", "--sparse=always", s.out / "disk", s.out / "after")
    s.stop(signal.SIGKILL), run("umount", "-l", s.a.state), run("mount", "-o", "loop", s.out / "after", s.a.state)
    for server in s.demo.layout["servers"]:
        if offline and server["role"] == "gateway":
            s.demo.suspend(server["pid"])
    s.begin()


@route("50 offline saves, and sync -f", needs=["mkfs.ext4"], counts=False)
def _(s):
    own_disk(s), s.a.pause()
    save = "dd if=$NEW of=$i conv=fsync status=none" if CONTROL else "cp $NEW $i"
    s.A(f"for i in {{1..50}}; do {save}; done; sync -f . && kill -STOP {s.a.pid}")
    power_cut(s), s.a.resume(), s.rest()
    new = open(s.env["NEW"], "rb").read()
    lost = sum(s.read(str(i), s.a) != new for i in range(1, 51))
    return SILENT if lost else RIGHT, f"{lost} of them are missing or cut, and {len(s.a.quarantined())} in quarantine. status: {str(s.a.says())[:110]}"


@route("stat has shown an arrival of 6 MiB", needs=["mkfs.ext4"])
def _(s):
    own_disk(s)
    s.start("head -c 6M /dev/urandom >f", s.b)
    end = time.monotonic() + 20
    while os.stat(s.a / "f").st_size != 6 << 20:
        given(time.monotonic() < end, "it did not arrive"), time.sleep(.005)
    if CONTROL:
        s.read("f", s.a), s.a.wait(), time.sleep(4)
    power_cut(s, offline=True)
    return (SILENT, f"the older revision shows again. status: {s.a.says()}") if s.read("f", s.a) == b"old\n" else (RIGHT, "it did not go back")


main("a power cut took back what the device had shown")
