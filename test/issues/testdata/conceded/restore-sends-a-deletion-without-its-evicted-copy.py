#!/usr/bin/env python3
"""After the backup Ana compresses a scan, and evicts the result. During the outage she deletes the original.
After the restore the deletion is sent and the result cannot be. HOW=overwrite: she overwrites the original before the outage.
CONTROL=1: nothing is evicted."""
import os
import re

from harness import CONTROL, brief, play, put, read, say, settle, small, words

HOW = os.environ.get("HOW")


def story(w):
    c, scan = small(w), os.urandom(6 << 20)
    ana = c.device("ana")
    put(f"{ana.shared}/scan.raw", scan)
    settle(ana)
    c.back_up()
    ana.dash("gzip -k shared/scan.raw")
    settle(ana)
    packed = read(f"{ana.shared}/scan.raw.gz")
    if HOW == "overwrite":
        put(f"{ana.shared}/scan.raw", "the next scan")
    settle(ana)
    CONTROL or ana.vouch("evict", f"{ana.shared}/scan.raw.gz").stdout
    new = c.successor()
    if HOW != "overwrite":
        ana.dash("rm shared/scan.raw")
    c = new.load().open()
    ana.in_sync(40)
    got = c.device("ben").tree()
    say(got, words(ana))
    kept = {brief(scan), brief(packed)} & set(got.values()) or re.search(r"scan\.raw(?!\.gz)", words(ana))
    return bool(kept), "the scan is in the folder, or status points to it" if kept else "the folder has neither the scan nor its compressed copy, and status does not name the scan"


play(story)
