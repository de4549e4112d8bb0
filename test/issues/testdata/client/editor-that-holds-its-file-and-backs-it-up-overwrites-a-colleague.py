#!/usr/bin/env python3
"""An editor keeps its document open to read and write. A colleague saves. The editor copies the file to a backup and writes its old text.
The colleague's line must stay in the folder, or the save be marked. CONTROL=1: it takes no backup."""
import os
import subprocess
import sys

from harness import CONTROL, forked, get, play_on_demo, save

EDITOR = """
import shutil, sys
held = open('doc.txt', 'r+'); text = held.read()
print(flush=True); input()
if sys.argv[1]: shutil.copy('doc.txt', sys.argv[1])
with open('doc.txt', 'w') as f: f.write(text + 'mine\\n')
held.close()
"""


def story(demo, a, b):
    forked(save, f"{a.shared}/doc.txt", b"first\n", False)
    a.wait(), b.wait()
    editor = subprocess.Popen([sys.executable, "-c", EDITOR, "" if CONTROL else f"{demo.root}/doc.bak"], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    editor.stdout.readline()
    subprocess.run(["sh", "-c", "echo theirs >>doc.txt"], cwd=b.shared, check=True)
    b.wait(), a.wait()
    editor.communicate(b"\n")
    assert editor.returncode == 0
    a.wait(), b.wait()
    has = {name: get(f"{b.shared}/{name}") for name in os.listdir(b.shared)}
    if any(b"theirs" in text for text in has.values()) or b.status()["doubted"]:
        return True, f"the colleague's line is kept, or its loss marked: {has}"
    return False, f"old text replaced the colleague's save with no conflict copy and no mark: {has}"


play_on_demo(story, limit=170)
