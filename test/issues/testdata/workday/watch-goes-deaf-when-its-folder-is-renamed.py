#!/usr/bin/env python3
"""After `admin folder rename`, a watch in that folder prints nothing more, and does not exit.

A watch of the whole mount gets no line for the rename, so its list keeps the old paths. CONTROL=1 renames a directory above
the watched one instead, which gets its line.
"""
import json
import subprocess
import time

from harness import CONTROL, VOUCH, expect, given, play_on_demo, sh, until


def test(demo, ana, ben):
    def watch(path, name):
        with open(demo.plain / name, "w") as out:
            process = demo.start(VOUCH, "watch", path, "--json", stdout=out, stderr=subprocess.PIPE)
        given(b"watching" in process.stderr.readline(), "the watch did not begin")
        return process, lambda: [json.loads(line) for line in (demo.plain / name).read_text().splitlines()]

    ana.sh("mkdir -p pitch/renders")
    demo.settle()
    watches = {"the directory": watch(ben / "pitch/renders", "one"), "the mount": watch(ben.mount, "all")}
    ana.sh("echo 1 > pitch/renders/1.txt")
    given(until(lambda: all(lines() for _, lines in watches.values())), "the first frame got no line")
    if CONTROL:
        ana.sh("mv pitch film")
    else:
        demo.admin("folder", "rename", "shared", "film")
    renders = "shared/film/renders" if CONTROL else "film/pitch/renders"
    given(until(lambda: (ana.mount / renders).is_dir()), "the rename did not arrive")
    sh("echo 2 > 2.txt; touch DONE", ana.mount / renders)
    given(until(lambda: (ben.mount / renders / "DONE").exists()), "the marker did not arrive")
    time.sleep(5)
    faults = [f"the watch of {what} runs on, with no line for the rename, and has printed only {[line['path'] for line in lines()]}"
              for what, (process, lines) in watches.items()
              if process.poll() is None and not any(line["change"] in ("move", "delete") for line in lines())
              and "shared/pitch/renders/DONE" not in [line["path"] for line in lines()]]
    expect(not faults, "; ".join(faults))
    return "each watch told of the rename, followed it or ended"


play_on_demo(test)
