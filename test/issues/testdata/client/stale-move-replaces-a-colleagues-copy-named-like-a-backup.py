#!/usr/bin/env python3
"""A program knows report and report-approved. A colleague edits report, copies it to report-approved, and begins report anew.
The program rereads only report, and moves it to report-approved. The colleague's unread copy must stay. CONTROL=1: it is named approved-report.
"""
import subprocess
import sys

from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    approved = "approved-report" if CONTROL else "report-approved"
    a.sh(f"echo v1 > report; echo v0 > {approved}")
    demo.settle()
    code = f"import os; open('{approved}').read(); print(flush=True); input(); open('report').read(); os.rename('report', '{approved}')"
    program = demo.start(sys.executable, "-c", code, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    program.stdout.readline()
    for step in "echo theirs >> report", f"cp report {approved}", "echo next > report":
        b.sh(f"cat report {approved}; {step}")
        demo.settle()
    program.communicate(b"\n")
    demo.settle()
    files = b.files()
    expect(any(b"theirs" in data for data in files.values()), f"the colleague's unread {approved} is in no file: {files}; they are told {b.says()}")
    return "the stale move made a conflict copy"


play_on_demo(test)
