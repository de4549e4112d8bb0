#!/usr/bin/env python3
"""What was made from a held file must be held or marked. The client forgets that at a restart, past 64 files, or with its index.

CONTROL=1: the file is held all the same, but there is no restart or loss, and the stash has 10 files.
"""
import shutil
import time

from harness import CONTROL, given, until
from routes import RIGHT, SILENT, main, route


def escape(s, before, after):
    s.share("echo /scratch/ >.vouchignore; mkdir scratch; cp $OLD h; tac $OLD >f")
    good = s.read("f")
    s.hold("h"), s.A(before), time.sleep(1), s.sync()
    if not CONTROL:
        s.restart()
    s.A(after, check=False), s.rest()
    return s.half("f", good, healthy=False)


route("an ignored copy, a restart, mv")(lambda s: escape(s, "cp h scratch/x", "mv scratch/x f"))
route("an ignored transform, a restart, mv")(lambda s: escape(s, "sort h >scratch/x", "mv scratch/x f"))
route("an outside copy, a restart, one changed line")(lambda s: escape(s, "cp h $OUT/x", "sed 1d $OUT/x >f"))


def stash(s, count, between):
    s.share(f"git init -q; for i in $(seq {count}); do {{ echo $i; cat $OLD; }} >t$i; done; git add .; git commit -qm good")
    s.A("crash t*", check=False)
    given(until(lambda: s.a.status()["held"] == count), "the files were not held")
    s.A("git stash -q"), time.sleep(1), s.sync(), between()
    s.A("git stash pop -q"), s.rest()
    halves = [f"t{i}" for i in range(1, count + 1) if not (s.read(f"t{i}") or b"").startswith(b"%d\n" % i)]
    silent = [name for name in halves if not s.doubt(name)]
    return SILENT if silent else RIGHT, f"{len(halves)} of {count} halves arrived, {len(silent)} of them with no mark"


route("git stash and pop of 70 held files", needs=["git"])(lambda s: stash(s, 10 if CONTROL else 70, lambda: None))


@route("git stash, a lost index, pop", needs=["git"])
def _(s):
    return stash(s, 1, lambda: CONTROL or (s.stop(), shutil.rmtree(s.a.state / "index"), s.begin(), s.sync()))


main("a held half file replaced a good one for the colleague, with no mark")
