#!/usr/bin/env python3
"""A deletion is undone only if what its program made of the file is held or never finished.

A worker turns each file of an inbox into an output, which it fsyncs and closes. It then deletes the input and adds a line to a list
that it keeps open. Long after all has synced, the idle worker is stopped with SIGTERM (RESTART=1: the client restarts instead).
The inbox must stay empty, or its jobs are done twice. CONTROL=1: the worker ends by itself.
"""
import os
import subprocess
import sys
import time

from harness import CONTROL, eventually, play_on_demo, save

WORKER = """
import os, sys
progress = open("done.csv", "a")
for name in sorted(os.listdir("inbox")):
    with open("inbox/" + name) as job, open("outbox/" + name, "w") as out:
        out.write(job.read().upper()); out.flush(); os.fsync(out.fileno())
    print(name + ",done", file=progress, flush=True)
    os.unlink("inbox/" + name)
print("idle", flush=True)
sys.stdin.read()
"""


def story(demo, a, b):
    for name in "inbox", "outbox":
        os.mkdir(f"{b.shared}/{name}")
    for i in range(20):
        save(f"{b.shared}/inbox/job{i}.txt", b"order %d\n" % i * 100)
    assert b.in_sync() and a.in_sync()
    with subprocess.Popen([sys.executable, "-c", WORKER], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        worker.stdout.readline()
        assert eventually(lambda: not os.listdir(f"{b.shared}/inbox") and len(os.listdir(f"{b.shared}/outbox")) == 20, 20)
        time.sleep(3)
        if CONTROL:
            pass
        elif os.environ.get("RESTART"):
            a.stop()
            a.start()
        else:
            worker.terminate()
            worker.wait()
    time.sleep(4)
    assert a.in_sync() and b.in_sync()
    back = os.listdir(f"{b.shared}/inbox")
    return not back, f"{len(back)} of 20 finished jobs are back in the colleague's inbox, beside {len(os.listdir(b.shared / 'outbox'))} whole outputs"


play_on_demo(story, limit=170)
