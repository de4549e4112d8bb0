#!/usr/bin/env python3
"""While a file is held, others keep its last good revision. History follows the name.

A script moves a file aside to `NAME.1`, logs a line, converts it to a temporary file, deletes `NAME.1` and renames the result into place.
The converter fails, so the result is held. The colleague must keep the good file. CONTROL=1: the script logs nothing.
HEALTHY=1: the converter succeeds, with no log, and the file's history must go on. Its control moves the file to `NAME.bak`.
"""
import os
import subprocess
import time

from harness import CONTROL, get, play_on_demo, save

HEALTHY = os.environ.get("HEALTHY")


def story(demo, a, b):
    good, path = b"".join(b"row %d\n" % i for i in range(500)), f"{b.shared}/list.csv"
    save(path, good)
    assert b.in_sync() and a.in_sync()
    aside = "list.csv.bak" if HEALTHY and CONTROL else "list.csv.1"
    log = ":" if HEALTHY or CONTROL else "echo converting >>job.log"
    convert = "sed s/row/line/" if HEALTHY else "sed 5q3"
    subprocess.run(["bash", "-c", f"mv list.csv {aside}; {log}; {convert} {aside} >list.tmp; rm {aside}; mv list.tmp list.csv"], cwd=a.shared, check=True)
    time.sleep(6)
    assert a.in_sync() and b.in_sync()
    if HEALTHY:
        authors = [r["device"] for r in b.history(path)]
        return authors == ["dev2", "dev1"], f"the file's history has the saves of {authors}"
    return os.path.exists(path) and get(path) == good, f"the colleague has {sorted(os.listdir(b.shared))}, and the author holds {a.status()['held']} file"


play_on_demo(story, limit=170)
