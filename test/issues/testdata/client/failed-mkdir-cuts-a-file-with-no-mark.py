#!/usr/bin/env python3
"""A save that shrank in a job with a failed step is held or marked.

A script rewrites a good file with `{ header && mkdir work && body; } >file`. On its second run `mkdir` fails, so only the header is written.
CONTROL=1: the step that fails is `ls`.
"""
import verdict
from vlib import *


def check():
    with Demo() as d:
        a, b = d.devs
        path, seen = b.shared + "/report.txt", []
        for step in "mkdir work", "ls absent" if verdict.CONTROL else "mkdir work":
            subprocess.run(["bash", "-c", f"{{ date && {step} && seq 1000; }} >report.txt; echo finished"], cwd=a.shared, capture_output=True)
            time.sleep(3)
            assert a.wait() is not None and b.wait() is not None
            seen.append(len(get(path)))
        doubt = b.history(path)[-1]["doubt"]
        return seen[0] == seen[1] or bool(doubt), f"the colleague's file went from {seen[0]} to {seen[1]} bytes, with the mark {doubt!r}"


verdict.run(check)
