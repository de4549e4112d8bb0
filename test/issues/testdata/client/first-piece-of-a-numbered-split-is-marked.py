#!/usr/bin/env python3
"""`split -d` with a prefix that ends in a number and a separator is healthy work. CONTROL=1: the prefix has no number."""
import os
import subprocess
import time

from harness import CONTROL, play_on_demo


def story(demo, a, b):
    subprocess.run(["sh", "-ec", f"head -c 300000 /dev/urandom | gzip | split -d -b 200k - {'shot_' if CONTROL else 'shot010_'}"], cwd=a.shared, check=True)
    time.sleep(2)
    a.wait()
    marked = [name for name in os.listdir(a.shared) if a.history(f"{a.shared}/{name}")[-1]["doubt"]]
    return not marked, f"a whole split's pieces are marked: {marked}" if marked else "no piece is marked"


play_on_demo(story, limit=170)
