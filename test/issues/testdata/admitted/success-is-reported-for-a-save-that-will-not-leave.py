#!/usr/bin/env python3
"""If every call and `vouch wait` succeed, the save must have reached the colleague. CONTROL=1: no restart, and the file is whole."""
import signal
import time

from harness import CONTROL, given, until
from routes import RIGHT, SILENT, main, route


def reported(s, code, name):
    waited = s.A("$VOUCH wait 2>$OUT/said", check=False)
    s.rest()
    if s.read(name) == (s.out / "meant").read_bytes():
        return RIGHT, "it arrived"
    return RIGHT if code or waited else SILENT, f"the writer exits {code} and wait {waited}, and the save is {'quarantined' if s.a.quarantined() else s.state(name)}. wait said: {(s.out / 'said').read_text()[:90]!r}"


@route("a child is the last writer, and closes while the client restarts")
def _(s):
    s.share("cp $OLD f; cp $NEW $OUT/meant")
    job = s.start("""python3 -c 'import os, sys, time
f = os.open("f", os.O_WRONLY | os.O_TRUNC); os.chdir(os.environ["OUT"])
if os.fork(): os.close(f); sys.exit(os.wait()[1] != 0)
time.sleep(.3); os.write(f, open("meant", "rb").read()); os.mkdir("at")
while not os.path.exists("go"): time.sleep(.02)
os.close(f)'""")
    given(until((s.out / "at").exists), "nothing was written")
    CONTROL or s.stop(signal.SIGHUP)
    (s.out / "go").touch(), time.sleep(1)
    CONTROL or s.begin()
    return reported(s, job.wait(70), "f")


@route("cp of a cut archive, and vouch wait")
def _(s):
    s.share("gzip <$OLD >f.gz; gzip <$NEW | head -c -$((FAIL * 5000)) >$OUT/meant")
    return reported(s, s.A("cp $OUT/meant f.gz", check=False), "f.gz")


main("close and vouch wait succeeded for a save that reached nobody")
