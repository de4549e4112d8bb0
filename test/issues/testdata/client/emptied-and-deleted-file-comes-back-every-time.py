#!/usr/bin/env python3
"""A stale program empties and deletes a file. That is undone once, and "deleting it again stands". CONTROL=1: it only deletes."""
import os
import subprocess
import sys

from harness import CONTROL, forked, play_on_demo, save

PROGRAM = f"""
import os, sys
open('f').read(); print(flush=True)
for _ in sys.stdin:
    if {not CONTROL}: open('f', 'w').close()
    os.remove('f'); print(flush=True)
"""


def story(demo, a, b):
    forked(save, f"{a.shared}/f", b"first\n", False)
    a.wait(), b.wait()
    with subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as program:
        program.stdout.readline()
        subprocess.run(["sh", "-c", "echo theirs >>f"], cwd=b.shared, check=True)
        b.wait(), a.wait()
        for tries in range(1, 5):
            program.stdin.write(b"\n"), program.stdout.readline()
            a.wait(), b.wait()
            if "f" not in os.listdir(b.shared):
                return True, f"deletion {tries} stood"
    return False, "four deletions in a row were undone, each with the advice to delete it again"


play_on_demo(story, limit=170)
