#!/usr/bin/env python3
"""A save that shrank in a job with a failed step is held or marked.

A script rewrites a good file with `{ header && mkdir work && body; } >file`. On its second run `mkdir` fails, so only the header is written.
CONTROL=1: the step that fails is `ls`.
"""
import subprocess
import time

from harness import CONTROL, get, play_on_demo


def story(demo, a, b):
    path, seen = f"{b.shared}/report.txt", []
    for step in "mkdir work", "ls absent" if CONTROL else "mkdir work":
        subprocess.run(["bash", "-c", f"{{ date && {step} && seq 1000; }} >report.txt; echo finished"], cwd=a.shared, capture_output=True)
        time.sleep(3)
        assert a.in_sync() and b.in_sync()
        seen.append(len(get(path)))
    doubt = b.history(path)[-1]["doubt"]
    return seen[0] == seen[1] or bool(doubt), f"the colleague's file went from {seen[0]} to {seen[1]} bytes, with the mark {doubt!r}"


play_on_demo(story, limit=170)
