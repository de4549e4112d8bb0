#!/usr/bin/env python3
"""A directory's rewind leaves files out, lists none of them and exits 0, if it or a directory above it has been renamed since.

By its present path, it misses what was moved out of it. With BY=old it is named by its path of then, and misses what was made in it.
CONTROL=1 leaves the rename out.
"""
import datetime
import os
import time

from harness import CONTROL, differences, expect, play_on_demo
from studio import Terminal


def test(demo, ana, ben):
    at_ana, at_ben = Terminal(demo, ana.shared), Terminal(demo, ben.shared)
    at_ana("mkdir -p pitch/shots/sh020 pitch/misc; echo one > pitch/shots/010.txt; echo two > pitch/shots/sh020/anim.txt; echo three > pitch/shots/030.txt")
    demo.settle()
    before = ben.files("pitch/shots")
    time.sleep(1)
    morning = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    project = "pitch" if CONTROL else "film"
    if not CONTROL:
        at_ana("mv pitch film")
    demo.settle()
    at_ben(f"(cd {project}/shots; mv 010.txt sh020 ../misc/; rm 030.txt; echo junk > junk.txt)")
    demo.settle()
    done = ana.vouch("rewind", ana / ("pitch" if os.environ.get("BY") == "old" else project) / "shots", "--to", morning, "--yes", check=False)
    demo.settle()
    after, said = ben.files(f"{project}/shots") | ben.files("pitch/shots"), done.stdout + done.stderr
    unnamed = [name for name, _, _ in differences(before, after) if name.split("/")[0] not in said]
    expect(done.returncode or not unnamed, f"the rewind exited 0 and said {' '.join(said.split())!r}, but these are not as they were: {unnamed}")
    return "every file is as it was, or the rewind said otherwise"


play_on_demo(test)
