#!/usr/bin/env python3
"""A bit of a quarantined item rots on the disk, and `quarantine restore` must not publish that unmarked. CONTROL=1: nothing rots."""
import os

from harness import CONTROL
from routes import RIGHT, SILENT, main, route


@route("one bit of the item is flipped")
def _(s):
    s.share("cp $OLD f")
    good = s.read("f")
    s.hold("f"), s.share("$VOUCH discard f")
    item, = s.a.json("quarantine", "list")
    if not CONTROL:
        with open(item["file"], "r+b") as f:
            f.seek(5000)
            byte = f.read(1)[0]
            f.seek(5000), f.write(bytes([byte ^ 16]))
    s.fail(f"$VOUCH quarantine restore {item['id']}"), s.rest()
    return s.half("f", good)


@route("a stored file gets one of the damages that keep a page's CRC", counts=False)
def _(s):
    s.share("cp $OLD f"), s.stop()
    good, stored = s.read("f"), s.a.state / "files/shared/f"
    times = stored.stat()
    with open(stored, "r+b") as f:
        f.seek(5000), f.write(bytes(c ^ (0 if CONTROL else x) for c, x in zip(good[5000:], b"\xf1\x76\xec\x05\x01")))
    os.utime(stored, ns=(times.st_atime_ns, times.st_mtime_ns)), s.begin()
    return (RIGHT, "the good bytes or an error") if s.read("f", s.a) in (good, None) else (SILENT, "the damaged bytes were served")


main("rot reached the colleague with no mark")
