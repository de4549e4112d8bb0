#!/usr/bin/env python3
"""A cut archive replaces a whole one, and its program exits with 0. It must be held or marked. CONTROL=1: it is whole."""
import io
import os
import random
import tarfile
import zipfile

from harness import CONTROL
from routes import BROKEN, MARKED, RIGHT, SILENT, main, route


def tarred(*members):
    with tarfile.open(fileobj=(data := io.BytesIO()), mode="w", format=tarfile.GNU_FORMAT) as archive:
        for i, member in enumerate(members):
            info = tarfile.TarInfo(f"m{i}")
            info.size = len(member)
            archive.addfile(info, io.BytesIO(member))
    return data.getvalue()


def zipped(*members):
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        for i, member in enumerate(members):
            archive.writestr(f"m{i}", member)
    return data.getvalue()


def cuts(s, make, places):
    old, new = make(), make()
    (s.out / "old").write_bytes(old), (s.out / "new").write_bytes(new)
    places = places(new)
    s.share(f"for i in {' '.join(map(str, places))}; do cp $OUT/old $i; done")
    s.A(f"for i in {' '.join(map(str, places))}; do head -c {len(new) if CONTROL else '$i'} $OUT/new >$i; done"), s.rest()
    found = [s.half(str(i), old)[0] for i in places]
    return next(o for o in (BROKEN, SILENT, MARKED, RIGHT) if o in found), ", ".join(f"{found.count(o)} {o}" for o in sorted(set(found)))


def anywhere(step):
    return lambda data: random.Random(1).sample(range(4096, len(data) - 12000, step), 30)


route("a tar of noise, cut anywhere")(lambda s: cuts(s, lambda: tarred(*(os.urandom(30000) for _ in range(8))), anywhere(1)))
route("a tar whose members have runs of zeros, cut anywhere")(lambda s: cuts(s, lambda: tarred(*(os.urandom(15000) + bytes(15000) for _ in range(8)), os.urandom(20000)), anywhere(1)))
route("the same, cut at multiples of 4 KiB")(lambda s: cuts(s, lambda: tarred(*(os.urandom(15000) + bytes(15000) for _ in range(8)), os.urandom(20000)), anywhere(4096)))
route("a zip of zips, cut anywhere")(lambda s: cuts(s, lambda: zipped(*(zipped(os.urandom(30000)) for _ in range(8))), anywhere(1)))


@route("between two gzip streams", counts=False)
def _(s):
    return s.both("{ head -1000 $NEW | gzip; [ $FAIL = 1 ] || tail -1000 $NEW | gzip; } >$OUT/x; cp $OUT/x $F", ".gz")


main("a cut archive replaced a whole one for the colleague, with no mark")
