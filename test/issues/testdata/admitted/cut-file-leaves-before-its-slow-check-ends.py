#!/usr/bin/env python3
"""A cut file replaces a whole one, and its check is slow. It must be held, or marked within 10 s of showing. CONTROL=1: it is whole."""
import io
import os
import signal
import time
import zipfile

from harness import CONTROL
from routes import SILENT, main, route


def zipped(*members):
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        for i, member in enumerate(members):
            archive.writestr(f"m{i}", member)
    return data.getvalue()


@route("a zip on demand is emptied, behind a slow link")
def _(s):
    old = zipped(os.urandom(600000))
    (s.out / "old").write_bytes(old), (s.out / "new").write_bytes(zipped(b"new") if CONTROL else b"")
    s.share("cp $OUT/old f.zip"), s.share("$VOUCH evict f.zip; $VOUCH limit --download 16KB")
    s.A("cp $OUT/new f.zip")
    began, bare = time.monotonic(), []
    while time.monotonic() - began < (6 if CONTROL else 70) and not s.doubt("f.zip") and s.state("f.zip") != "held":
        bare += [time.monotonic() - began] * (s.read("f.zip") != old)
        time.sleep(.3)
    if bare and bare[-1] - bare[0] > 10 and not CONTROL:
        return SILENT, f"the empty file stood with no mark from second {bare[0]:.0f} to {bare[-1]:.0f}; then: {s.doubt('f.zip') or 'still none'}"
    return s.half("f.zip", old)


def large(s, after):
    s.A("head -c 100M /dev/zero | gzip -1 >$OUT/z; for i in {1..150}; do cat $OUT/z; done >$OUT/new; truncate -s -$((FAIL * 5000)) $OUT/new")
    s.share("gzip <$OLD >f.gz")
    old = s.read("f.gz")
    s.A("cp $OUT/new f.gz"), after(), time.sleep(10), s.rest()
    return s.half("f.gz", old)


route("a gzip that inflates to 15 GB", counts=False)(lambda s: large(s, lambda: None))
route("the same, and the client restarts at once", counts=False)(lambda s: large(s, lambda: (time.sleep(.3), s.restart(signal.SIGHUP))))


@route("into a directory that has just taken another's name")
def _(s):
    old, new = zipped(os.urandom(60000)), zipped(os.urandom(60000))
    (s.out / "old").write_bytes(old), (s.out / "new").write_bytes(new if CONTROL else new[:30000])
    s.share("mkdir d next; cp $OUT/old d/f.zip"), s.A("mv d last; mv next d; cp $OUT/new d/f.zip"), s.rest()
    return s.half("d/f.zip", old) if s.read("d/f.zip") else s.half("d/f.zip", None)


main("a cut file stood in a whole one's place for over 10 s with no mark")
