#!/usr/bin/env python3
"""A program that has not read a colleague's save must not replace it without a conflict copy or a mark.

An editor reads project/plan.txt. A colleague saves the file. The user moves the project to another folder and leaves
a symbolic link in its place. The editor saves. CONTROL=1: the project is moved within its folder.
"""
import subprocess
import sys

from harness import CONTROL, expect, given, play_on_demo, until

EDITOR = """
import sys
text = open(sys.argv[1]).read(); print(flush=True); input()
with open(sys.argv[1], "w") as f: f.write(text + "the editor's line\\n")
"""


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    for device in a, b:
        demo.admin("member", "add", "two", device.name)
    given(until(lambda: (a.mount / "two").is_dir() and (b.mount / "two").is_dir(), 60), "the second folder did not appear")
    a.sh("mkdir project; echo first line > project/plan.txt")
    demo.settle()
    editor = demo.start(sys.executable, "-S", "-c", EDITOR, a / "project/plan.txt", cwd="/", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(editor.stdout.readline(), "the editor has ended")
    b.sh("echo the work of a colleague >> project/plan.txt")
    demo.settle()
    there = "moved" if CONTROL else "../two/project"
    a.sh(f"mv project {there}; sleep 1; ln -s {there} project")
    demo.settle()
    editor.communicate(b"\n")
    demo.settle()
    files = b.files() | b.files("../two")
    expect(any(b"colleague" in text for text in files.values()) or any("plan" in said for said in a.says() + b.says()),
           f"the colleague's save was replaced unread, with no conflict copy and nothing in either status: dev2 has {files}")
    return "the colleague's save was not silently replaced"


play_on_demo(test)
