#!/usr/bin/env python3
"""Healthy work syncs with no mark.

A script asks a question with a command that fails, and which has ended before the next line begins. That line writes a new,
whole file from a here-document or from echo. The failed command fed nothing. CONTROL=1: the question is not asked.
"""
import subprocess
import time

from harness import CONTROL, get, play_on_demo

JOBS = {
    "here-document": ("git rev-parse HEAD >/dev/null 2>&1 || true", "cat >NAME <<END\nall of NAME\nEND"),
    "tee": ("if ls *.exr >/dev/null 2>&1; then echo frames; fi", "echo all of NAME | tee NAME"),
    "sort": ("ls absent || true", "echo all of NAME | sort >NAME"),
    "not-found": ("no-such-command || true", "cat >NAME <<END\nall of NAME\nEND"),
}


def story(demo, a, b):
    for name, (question, save) in JOBS.items():
        script = "\n".join(["set -eo pipefail", "" if CONTROL else question, save.replace("NAME", name), "exit 0"])
        subprocess.run(["bash", "-c", script], cwd=a.shared, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.5)
    time.sleep(2)
    assert a.in_sync() and b.in_sync()
    for name in JOBS:
        assert get(f"{b.shared}/{name}") == f"all of {name}\n".encode()
    marks = {name: doubt for name in JOBS if (doubt := b.history(f"{b.shared}/{name}")[-1]["doubt"])}
    return not marks, f"{len(marks)} of {len(JOBS)} whole files are marked: {marks}"


play_on_demo(story, limit=170)
