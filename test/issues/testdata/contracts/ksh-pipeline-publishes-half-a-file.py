#!/usr/bin/env python3
"""A ksh93 script runs `./export | gzip > shots.csv.gz`, and the export dies half way.

ksh93 is among the shells in habits.go, but it joins a pipeline with socketpair(2), so no producer is ever found. The half export
replaces everyone's with no mark. CONTROL=1 gives the same line to dash. It needs ksh93 (Debian's ksh93u+m), or $KSH.
"""
import gzip
import os
import shutil
import time

from harness import CONTROL, expect, given, play_on_demo, run

EXPORT = """#!/usr/bin/python3 -S
import os, time
print(*range(100), sep="\\n", flush=True)
time.sleep(0.5)
os.kill(os.getpid(), 9)
"""


def test(demo, node, colleague):
    shell = shutil.which("dash" if CONTROL else os.environ.get("KSH", "ksh93"))
    given(shell, "not installed: ksh93 or dash")
    (demo.plain / "export").write_text(EXPORT)
    (demo.plain / "export").chmod(0o755)
    node.sh("seq 0 2000 | gzip > shots.csv.gz")
    demo.settle()
    run(shell, "-c", f"{demo.plain}/export | gzip > shots.csv.gz", cwd=node.shared, check=False)
    time.sleep(3)
    node.vouch("wait", check=False)
    colleague.wait()
    rows = len(gzip.decompress(colleague.files()["shots.csv.gz"]).split())
    expect(rows == 2001, f"the colleague has {rows} of 2001 rows; status says {node.says()} and {colleague.says()}"[:500])
    return f"the half file stayed: {node.says()}"[:200]


play_on_demo(test)
