#!/usr/bin/env python3
"""Prints the few figures of a run's report.json that the journal quotes."""

import json
import sys
from typing import Any


def times(t: dict[str, Any] | None) -> str:
    return "/".join(str(round(t.get(k, 0))) for k in ("p50", "p99", "max")) if t else "-"


def main() -> None:
    with open(sys.argv[1]) as f:
        r = json.load(f)
    late = {k: v for k, v in (r.get("late") or {}).items() if v}
    print("small", times(r["small_files_ms"]), "acked", times(r.get("small_files_from_acknowledgment_ms")),
          "late", str(late)[:200], "lost", r["lost"], "poisoned", r["poisoned"], "undelivered", r["undelivered"],
          "commits/s", round(r["commits_per_s"]), "cores", round(r["cost"]["server_cores"], 1))
    for line in (r.get("violations") or [])[:2] + (r.get("warnings") or [])[:2]:
        print(" !", line[:220])
    if r.get("sites"):
        print(" large", [(round(f["last_ms"]), round(f.get("last_sound_ms", 0))) for f in r.get("large_files") or []],
              "MB in", [s["bytes_in"] >> 20 for s in r["sites"]], "dropped", sum(s["dropped_packets"] for s in r["sites"]))
        print(" sizes", [(g["name"], times(g)) for g in r["small_files_by_folder_size"]])
    print(" p99", [(p["name"][:7], round(p["p99"])) for p in (r.get("small_files_by_phase") or [])[2:5]])
    for e in r["events"] or []:
        if e["name"].startswith("burst"):
            print(" quiet", times(e["small_saves_in_quiet_folders_ms"]), "commits/s", round(e["commits_per_s"]))
            line = r["timeline"]
            print(" by 10 s", [sum(m["committed"] for m in line[i:i + 10]) // 10 for i in range(5, len(line) - 9, 10)])


main()
