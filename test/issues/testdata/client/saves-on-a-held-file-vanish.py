#!/usr/bin/env python3
"""Saves made on a held file are in no history, so they reach quarantine before they are destroyed.

A file is held, because its writer failed. A second program then makes a whole new version in the way that the manual
recommends: it reads the file, writes a temporary one, fsyncs, closes and renames it. A third does the same, and so
replaces that. The second's save must be in history, in quarantine or in the folder.
CONTROL=1: they write in place, which Vouch does keep.
"""
import sys

from harness import CONTROL, expect, given, play_on_demo, run

SAVE = """
import os, sys
open("doc").read()
name = sys.argv[2]
with open(name, "r+" if name == "doc" else "w") as f:
    f.write(sys.argv[1]); f.truncate(); f.flush(); os.fsync(f.fileno())
os.rename(name, "doc")
"""
WORK = "an afternoon's work, finished and fsynced\n"


def test(demo, a, b):
    a.sh("echo good > doc")
    demo.settle()
    a.sh("sh -c 'echo half; exit 143' > doc", check=False, start_new_session=True)
    demo.settle()
    given(a.status()["held"] == 1, "the half file is not held")
    for text in WORK, "oops, the wrong text\n":
        run(sys.executable, "-S", "-c", SAVE, text, "doc" if CONTROL else "doc.tmp", cwd=a.shared, start_new_session=True)
        demo.settle()
        given(a.files()["doc"] == text.encode(), "the save does not show")
    kept = [data for _, data in a.quarantined()] + list(a.files().values())
    kept += [a.vouch("cat", a.mount / r["path"], "-r", r["revision"], check=False).stdout.encode() for r in a.json("log", a.shared)]
    expect(WORK.encode() in kept, f"a save that was fsynced, closed and renamed over a held file is in no revision, quarantine item or file, which hold {kept}")
    return "the replaced save was kept"


play_on_demo(test)
