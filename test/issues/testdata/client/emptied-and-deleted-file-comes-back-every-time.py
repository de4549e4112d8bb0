#!/usr/bin/env python3
"""A stale program empties and deletes a file. That is undone once, and "deleting it again stands". CONTROL=1: it only deletes."""
from vlib import *
from verdict import CONTROL, run

PROGRAM = f"""
import os, sys
open('f').read(); print(flush=True)
for _ in sys.stdin:
    if {not CONTROL}: open('f', 'w').close()
    os.remove('f'); print(flush=True)
"""


def check():
    with Demo() as d:
        a, b = d.devs
        Child(put, a.shared + "/f", b"first\n").result()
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


run(check)
