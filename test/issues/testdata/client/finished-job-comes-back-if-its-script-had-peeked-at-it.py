#!/usr/bin/env python3
"""A worker script looks at a job's last line. After a colleague has appended END, it claims the job by a rename, has gzip pack all of it, and deletes it.
The job must stay deleted. CONTROL=1: nothing looks at it before the claim.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    b.sh("mkdir in work; echo pay invoice 1 >in/job")
    demo.settle()
    peek = "true" if CONTROL else "tail -n 1 in/job | grep -q END || true"
    worker = demo.start("bash", "-ec", f"{peek}; echo; read _; mv in/job work/job; gzip -k work/job; rm work/job; true",
                        cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    worker.stdout.readline()
    b.sh("echo END >>in/job")
    demo.settle()
    worker.communicate(b"\n")
    given(worker.returncode == 0, "the worker failed")
    time.sleep(1)
    demo.settle()
    given(b.sh("zcat work/job.gz").stdout.endswith("END\n"), "the worker did not get the whole job")
    expect(list(b.files()) == ["work/job.gz"], f"the finished job is back: {sorted(b.files())}; {a.says()}")
    return "it stays deleted"


play_on_demo(test)
