#!/usr/bin/env python3
"""A stale program's save is a conflict copy, and the colleague's unread save keeps the name.

A program reads a file, which a colleague then edits. It saves by moving the file to a random name, logging a line,
deleting that and writing the file anew. CONTROL=1: it moves the file to `NAME.bak`.
"""
import os
import subprocess
import sys

from harness import CONTROL, get, play_on_demo

EDITOR = """
import os, sys
text = open("plan.txt").read()
print(flush=True); input()
os.rename("plan.txt", sys.argv[1])
with open("editor.log", "a") as f: f.write("saving\\n"); f.flush(); os.fsync(f.fileno())
os.unlink(sys.argv[1])
with open("plan.txt", "w") as f: f.write(text + "mine\\n")
"""


def story(demo, a, b):

    subprocess.run("echo first >plan.txt", shell=True, cwd=b.shared, check=True)
    demo.settle()
    with subprocess.Popen([sys.executable, "-c", EDITOR, "plan.txt.bak" if CONTROL else "4F2A9C10"], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as editor:
        editor.stdout.readline()
        subprocess.run("echo colleague >>plan.txt", shell=True, cwd=b.shared, check=True)
        demo.settle()
        editor.communicate(b"\n")
    demo.settle()
    files = {name: get(f"{b.shared}/{name}") for name in os.listdir(b.shared) if name != "editor.log"}
    status = b.status()
    return b"colleague" in files["plan.txt"], f"the colleague has {files}, {status['conflicts']} conflicts and {status['doubted']} marks"


play_on_demo(story, limit=170)
