#!/usr/bin/env python3
"""A deletion is undone only if what its program made of the file is held or never finished.

A worker turns each file of an inbox into an output, which it fsyncs and closes. It then deletes the input and adds a line to a list
that it keeps open. Long after all has synced, the idle worker is stopped with SIGTERM (RESTART=1: the client restarts instead).
The inbox must stay empty, or its jobs are done twice. CONTROL=1: the worker ends by itself.
"""
import verdict
from vlib import *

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


def check():
    with Demo() as d:
        a, b = d.devs
        for name in "inbox", "outbox":
            os.mkdir(f"{b.shared}/{name}")
        for i in range(20):
            put(f"{b.shared}/inbox/job{i}.txt", b"order %d\n" % i * 100, True)
        assert b.wait() is not None and a.wait() is not None
        with subprocess.Popen([sys.executable, "-c", WORKER], cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
            worker.stdout.readline()
            assert until(lambda: not os.listdir(b.shared + "/inbox") and len(os.listdir(b.shared + "/outbox")) == 20, 20) is not None
            time.sleep(3)
            if verdict.CONTROL:
                pass
            elif os.environ.get("RESTART"):
                a.kill(signal.SIGTERM)
                assert a.start() is not None
            else:
                worker.terminate()
                worker.wait()
        time.sleep(4)
        assert a.wait() is not None and b.wait() is not None
        back = os.listdir(b.shared + "/inbox")
        return not back, f"{len(back)} of 20 finished jobs are back in the colleague's inbox, beside {len(os.listdir(b.shared + '/outbox'))} whole outputs"


verdict.run(check)
