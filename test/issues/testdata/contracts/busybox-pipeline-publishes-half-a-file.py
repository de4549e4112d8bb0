#!/usr/bin/env python3
"""A job in an Alpine or BusyBox container runs `./export | sort -o shots.csv`, and the export dies half way.

There /bin/sh is a link to busybox, so /proc/PID/exe does not say that it is a shell, and the producer is not looked for.
The half file replaces everyone's with no mark. CONTROL=1 gives the same line, and the same sort, to dash. It needs busybox, or $BUSYBOX.
"""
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
    busybox = shutil.which(os.environ.get("BUSYBOX", "busybox"))
    given(busybox and shutil.which("dash"), "not installed: busybox or dash")
    (demo.plain / "sh").symlink_to(shutil.which("dash") if CONTROL else busybox)
    (demo.plain / "sort").symlink_to(busybox)
    (demo.plain / "export").write_text(EXPORT)
    (demo.plain / "export").chmod(0o755)
    node.sh("seq 0 2000 > shots.csv")
    demo.settle()
    whole = colleague.files()["shots.csv"]
    run(demo.plain / "sh", "-c", f"{demo.plain}/export | {demo.plain}/sort -o shots.csv", cwd=node.shared, check=False)
    time.sleep(3)
    node.vouch("wait", check=False)
    colleague.wait()
    theirs = colleague.files()["shots.csv"]
    expect(theirs == whole, f"the colleague has {len(theirs)} of {len(whole)} bytes; status says {node.says()} and {colleague.says()}"[:500])
    return f"the half file stayed: {node.says()}"[:200]


play_on_demo(test)
