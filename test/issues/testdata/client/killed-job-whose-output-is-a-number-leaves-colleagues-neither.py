#!/usr/bin/env python3
"""Programs gather and delete their inputs, and are stopped with the output open: a running total, a list of numbers, and a file named picture_lock.
The outputs are held, so the inputs must come back. CONTROL=1: each line begins with a word, and the third has another name.
"""
import subprocess
import sys
import time

from harness import CONTROL, expect, play_on_demo

GATHER = """
import os, sys
name, word, rewinds = sys.argv[1:]
out, total = open(name, "w"), 0
for job in sorted(os.listdir("in")):
    total += int(open("in/" + job).read())
    if rewinds:
        out.seek(0)
    print(word + str(total), file=out, flush=True)
    os.remove("in/" + job)
print(flush=True)
input()
"""


def test(demo, a, b):
    word = "sum " if CONTROL else ""
    jobs = {"total": ("total.txt", word, "yes"), "list": ("list.txt", word, ""), "named": ("picture_cut" if CONTROL else "picture_lock", "sum ", "")}
    b.sh(f"for d in {' '.join(jobs)}; do mkdir -p $d/in; for i in 1 2 3; do echo $i >$d/in/$i; done; done")
    demo.settle()
    for place, argv in jobs.items():
        job = demo.start(sys.executable, "-c", GATHER, *argv, cwd=a / place, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        job.terminate()
        job.wait()
    time.sleep(3)
    demo.settle()
    there = b.files()
    gone = [f"{d}/in/{i}" for d, argv in jobs.items() for i in "123" if f"{d}/in/{i}" not in there and f"{d}/{argv[0]}" not in there]
    expect(not gone, f"colleagues have neither the output nor {gone}")
    return "the inputs came back"


play_on_demo(test)
