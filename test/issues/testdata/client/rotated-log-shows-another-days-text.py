#!/usr/bin/env python3
"""Colleagues must never see, under a name, content that no program gave that name.

A service's log is rotated in the usual way: it is renamed, and the service then opens a new one. At the second
rotation the service is killed before it has closed the old one. Colleagues may lack tuesday.log, but it must not
hold Monday's text. CONTROL=1: at the first rotation the service takes a second to open its new log.
"""
import os
import subprocess
import sys
import time

from harness import CONTROL, expect, given, play_on_demo

SERVICE = """
import sys
log = None
for day in sys.stdin:
    if log: log.close()
    log = open("app.log", "a"); log.write("what happened on " + day); log.flush()
    print(flush=True)
"""


def test(demo, a, b):
    service = demo.start(sys.executable, "-S", "-c", SERVICE, cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def begin(day):
        service.stdin.write(day + b"\n")
        given(service.stdout.readline(), "the service has ended")

    a.sh("echo what happened on Monday > app.log")
    demo.settle()
    os.rename(a / "app.log", a / "app.log-monday")
    time.sleep(1 if CONTROL else 0)
    begin(b"Tuesday")
    time.sleep(2)
    demo.settle()
    a.sh("mv app.log app.log-tuesday")
    service.kill()
    time.sleep(2)
    demo.settle()
    given(a.files().get("app.log-tuesday") == b"what happened on Tuesday\n", f"dev1 has {a.files()}")
    expect(b"Monday" not in b.files().get("app.log-tuesday", b""), f"dev2 has {b.files()}, and its status says {b.says()}")
    return "no name shows another's text"


play_on_demo(test)
