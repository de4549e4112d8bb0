#!/usr/bin/env python3
"""A file was once shared, then deleted and ignored, and is now private. `vouch restore -r` must not move it unsaid, nor make its name sync.

CONTROL=1: no restore.
"""
import time

from harness import CONTROL, given
from routes import RIGHT, SILENT, main, route


@route("restore -r, and an append")
def _(s):
    s.share("echo template >local.cfg")
    revision = s.log("local.cfg")[-1]["revision"]
    s.share("rm local.cfg; sleep 1; echo local.cfg >.vouchignore"), time.sleep(6)
    s.share("echo private >local.cfg")
    given(s.state("local.cfg") == "ignored", "the file is not ignored")
    s.A(("true" if CONTROL else f"$VOUCH restore -r {revision} local.cfg") + " >$OUT/said 2>&1", check=False), s.sync()
    warning = (s.out / "said").read_text()
    said = " ".join(warning.split() + s.a.says())
    aside = [n for n in s.names(s.a) if n != "local.cfg" and b"private" in (s.read(n, s.a) or b"")]
    is_lost = not aside and b"private" not in s.read("local.cfg", s.a)
    s.A("echo password >>local.cfg"), s.rest()
    leaked = any(b"password" in data or b"private" in data for data in s.b.files().values())
    unsaid = is_lost or any(n not in said for n in aside)
    return SILENT if unsaid or leaked and "ignore" not in warning else RIGHT, f"moved to {aside}; the append {'synced' if leaked else 'stayed'}; it and status said: {said!r}"


main("an ignored file was displaced without a word, or its next append was shared")
