#!/usr/bin/env python3
"""A script starts a list, to which a colleague adds. The script counts it, claims it by a rename, packs all of it, and deletes it.
The list must stay deleted. CONTROL=1: there is no count.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    count = "true" if CONTROL else "n=$(wc -l <orders)"
    worker = demo.start("bash", "-ec", f"echo header >orders; echo; read _; {count}; mv orders batch-1; gzip -k batch-1; rm batch-1; true",
                        cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    worker.stdout.readline()
    demo.settle()
    b.sh("echo pay invoice 1 >>orders")
    demo.settle()
    worker.communicate(b"\n")
    given(worker.returncode == 0, "the script failed")
    time.sleep(1)
    demo.settle()
    given("invoice" in b.sh("zcat batch-1.gz").stdout, "the script did not get the whole list")
    expect(list(b.files()) == ["batch-1.gz"], f"the finished list is back: {sorted(b.files())}; {a.says()}")
    return "it stays deleted"


play_on_demo(test)
