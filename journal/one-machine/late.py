#!/usr/bin/env python3
"""Sorts the late deliveries in a run's evidence.json.gz by the kind of revision, and by what the device had queued."""

import collections
import gzip
import json
import re
import sys
from typing import Any

DEADLINE, SHOWN, DELIVERED, SYNCED = 10e9, 1, 2, 4


def late(folder: dict[str, Any], device: int) -> list[str]:
    log, never = folder["Log"], float("inf")
    committed, shown, synced = [never] * len(log), [never] * len(log), 0
    for s in folder["Sightings"]:
        at = s["Seq"] - 1
        if at >= 0:
            committed[at] = min(committed[at], s["At"])
        if s["Device"] == device and s["Step"] in (SHOWN, DELIVERED):
            shown[at] = min(shown[at], s["At"])
        while s["Device"] == device and s["Step"] == SYNCED and synced <= at:
            shown[synced], synced = min(shown[synced], s["At"]), synced + 1
    own = [s for s in folder["Saves"] if s["Device"] == device and s["Seq"]]
    found, following = [], {}
    for at in reversed(range(len(log))):
        revision = log[at]
        after = following.get(revision["File"])
        following[revision["File"]] = at
        shown[at] = min(shown[at], shown[after] if after else never)
        if revision["Device"] in (device, -1) or shown[at] - committed[at] <= DEADLINE or after and log[after]["Device"] == device:
            continue
        waiting = any(s["Started"] < committed[at] + DEADLINE < s["Told"] and revision["File"] in
                      (log[s["Seq"] - 1]["File"], log[s["Seq"] - 1]["ConflictOf"]) for s in own)
        found.append(("a deletion" if revision["Deleted"] else "no deletion") + (", own change waiting" if waiting else ", nothing waiting"))
    return found


def main() -> None:
    counts: collections.Counter[str] = collections.Counter()
    with gzip.open(sys.argv[1]) as f:
        for evidence in json.load(f):
            for device in {int(d) for v in evidence["Violations"] for d in re.findall(r"device (\d+)", v)}:
                counts.update(late(evidence["Folder"], device) if evidence["Folder"] else ["a device without evidence"])
    print(" late", dict(counts))


main()
