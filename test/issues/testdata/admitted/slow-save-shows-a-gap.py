#!/usr/bin/env python3
"""An editor moves its file to a backup name, and takes 8 s to write the new one. The colleague must have a file throughout. CONTROL=1: it takes 1 s."""
import os
import time

from harness import CONTROL
from routes import RIGHT, SILENT, main, route


@route("8 s between the move and the new file")
def _(s):
    s.share("echo first >scene.blend")
    job = s.start(f"""python3 -c 'import os, time
t = open("scene.blend").read(); os.rename("scene.blend", "scene.blend~"); time.sleep({1 if CONTROL else 8}); open("scene.blend", "w").write(t + "mine")'""")
    missing = []
    while job.poll() is None:
        missing += [time.monotonic()] * (not os.path.exists(s.b / "scene.blend"))
        time.sleep(.1)
    s.rest()
    history = f"its history has {len(s.log('scene.blend'))} revisions"
    return (SILENT, f"the colleague had no file for {missing[-1] - missing[0]:.0f} s, and {history}") if missing else (RIGHT, f"no gap, and {history}")


main("the file vanished for the colleague during a save")
