#!/usr/bin/env python3
"""A stale program's save is a conflict copy, and the colleague's unread save keeps the name.

A program reads a file, which a colleague then edits. It saves by moving the file to a random name, logging a line,
deleting that and writing the file anew. CONTROL=1: it moves the file to `NAME.bak`.
"""
import verdict
from vlib import *

EDITOR = """
import os, sys
text = open("plan.txt").read()
print(flush=True); input()
os.rename("plan.txt", sys.argv[1])
with open("editor.log", "a") as f: f.write("saving\\n"); f.flush(); os.fsync(f.fileno())
os.unlink(sys.argv[1])
with open("plan.txt", "w") as f: f.write(text + "mine\\n")
"""


def check():
    with Demo() as d:
        a, b = d.devs

        def settle():
            assert all(x.wait() is not None for x in (a, b, a, b))
        subprocess.run("echo first >plan.txt", shell=True, cwd=b.shared, check=True)
        settle()
        with subprocess.Popen([sys.executable, "-c", EDITOR, "plan.txt.bak" if verdict.CONTROL else "4F2A9C10"], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as editor:
            editor.stdout.readline()
            subprocess.run("echo colleague >>plan.txt", shell=True, cwd=b.shared, check=True)
            settle()
            editor.communicate(b"\n")
        settle()
        files = {name: get(f"{b.shared}/{name}") for name in os.listdir(b.shared) if name != "editor.log"}
        status = b.status()
        return b"colleague" in files["plan.txt"], f"the colleague has {files}, {status['conflicts']} conflicts and {status['doubted']} marks"


verdict.run(check)
