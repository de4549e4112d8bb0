#!/usr/bin/env python3
"""A table is held, and a tool indexes it in an ignored file. Then the table is accepted. Or it is made anew, and the tool brings its index up to date.
What is made from the index after that is healthy, and must not be marked. CONTROL=1: the first indexing comes after the table is put right.
"""
import sys
import time

from harness import CONTROL, expect, given, play_on_demo, run, until

INDEX = "import os; os.path.exists('t.idx') and open('t.idx').read(); open('new.idx', 'w').write(open('table').read()); os.rename('new.idx', 't.idx')"


def test(demo, a, b):
    ways = "accepted", "remade"
    a.sh("echo '*.idx' >.vouchignore; mkdir accepted remade; seq 5000 >accepted/table; seq 5001 >remade/table")
    demo.settle()
    for way in ways:
        a.sh(f"timeout 1 bash -c 'seq -f {way}%g 900; sleep 19; echo rest' >{way}/table || true")
    given(until(lambda: a.status()["held"] == 2), "the tables are not held")
    for way in () if CONTROL else ways:
        run(sys.executable, "-Sc", INDEX, cwd=a / way)
    demo.settle()
    a.vouch("accept", a / "accepted/table")
    a.sh("seq 6000 >remade/table")
    demo.settle()
    given(not a.status()["held"], "a table is still held")
    for way in ways:
        run(sys.executable, "-Sc", INDEX, cwd=a / way)
        demo.settle()
        a.sh(f"gzip -c {way}/t.idx >{way}/result.gz")
    time.sleep(1)
    demo.settle()
    marked = [line for line in a.says() if "result.gz" in line]
    expect(not marked, f"healthy results are marked: {marked}")
    return "nothing is marked"


play_on_demo(test)
