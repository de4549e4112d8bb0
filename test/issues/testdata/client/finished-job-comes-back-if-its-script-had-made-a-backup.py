#!/usr/bin/env python3
"""A worker script backs up its inbox. A colleague then finishes a job file. The script takes all of its new text, through a pipe or with cat, and deletes it.
The job must stay deleted. CONTROL=1: there is no backup.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo, run

WAYS = {
    "piped": "cat in/job | gzip >$OUT; rm in/job",
    "filtered": "awk 1 in/job | sort >$OUT; rm in/job",
    "claimed": "mv in/job in/mine; cat in/mine >>$OUT; rm in/mine",
}


def test(demo, a, b):
    workers = []
    for way in WAYS:
        b.sh(f"mkdir -p {way}/in; echo pay invoice 1 >{way}/in/job")
    demo.settle()
    for way, work in WAYS.items():
        backup = "true" if CONTROL else "tar cf $OUT.tar in"
        workers.append(demo.start("bash", "-ec", f"OUT={demo.plain / way}; {backup}; echo; read _; {work}; true",
                                  cwd=a / way, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        workers[-1].stdout.readline()
        b.sh(f"echo END >>{way}/in/job")
    demo.settle()
    for way, worker in zip(WAYS, workers):
        worker.communicate(b"\n")
        given(worker.returncode == 0 and "END" in run("zcat", "-f", demo.plain / way).stdout, "a worker did not get the whole job")
    time.sleep(1)
    demo.settle()
    expect(not b.files(), f"finished jobs are back: {sorted(b.files())}; {a.says()[:1]}")
    return "they stay deleted"


play_on_demo(test)
