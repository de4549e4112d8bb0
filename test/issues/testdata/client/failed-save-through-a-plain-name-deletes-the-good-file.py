#!/usr/bin/env python3
"""While a file is held, others keep its last good revision. History follows the name.

A script moves a file aside to `NAME.1`, logs a line, converts it to a temporary file, deletes `NAME.1` and renames the result into place.
The converter fails, so the result is held. The colleague must keep the good file. CONTROL=1: the script logs nothing.
HEALTHY=1: the converter succeeds, with no log, and the file's history must go on. Its control moves the file to `NAME.bak`.
"""
import verdict
from vlib import *

HEALTHY = os.environ.get("HEALTHY")


def check():
    with Demo() as d:
        a, b = d.devs
        good, path = b"".join(b"row %d\n" % i for i in range(500)), b.shared + "/list.csv"
        put(path, good, True)
        assert b.wait() is not None and a.wait() is not None
        aside = "list.csv.bak" if HEALTHY and verdict.CONTROL else "list.csv.1"
        log = ":" if HEALTHY or verdict.CONTROL else "echo converting >>job.log"
        convert = "sed s/row/line/" if HEALTHY else "sed 5q3"
        subprocess.run(["bash", "-c", f"mv list.csv {aside}; {log}; {convert} {aside} >list.tmp; rm {aside}; mv list.tmp list.csv"], cwd=a.shared, check=True)
        time.sleep(6)
        assert a.wait() is not None and b.wait() is not None
        if HEALTHY:
            authors = [r["device"] for r in b.history(path)]
            return authors == ["dev2", "dev1"], f"the file's history has the saves of {authors}"
        return os.path.exists(path) and get(path) == good, f"the colleague has {sorted(os.listdir(b.shared))}, and the author holds {a.status()['held']} file"


verdict.run(check)
