#!/usr/bin/env python3
"""`tar czf --remove-files`, and the same through a pipe, are killed half way. The archive is held, so the deletions must be undone.
CONTROL=1: tar writes the archive itself.
"""
from harness import CONTROL, expect, need, play_on_demo, until


def test(demo, a, b):
    need("tar", "gzip")
    options = "--remove-files --sort=name -b2 --checkpoint=1 --checkpoint-action=sleep=1"
    jobs = {"z": f"tar czf z.tgz {options} z &", "p": f"tar c {options} p > >(gzip >p.tgz) &"}
    b.sh("for d in z p; do mkdir $d; for i in 1 2 3 4 5 6; do seq $i 9 > $d/$i; done; done")
    demo.settle()
    for name, job in jobs.items():
        job = f"tar cf {name}.tar {options} {name} &" if CONTROL else job
        a.sh(f"{job} while [ -e {name}/2 ]; do sleep .05; done; kill -9 $!; sleep 1")
    lacking = lambda: sorted({f"{d}/{i}" for d in jobs for i in range(1, 7)} - set(b.files()))
    until(lambda: not lacking(), 6)
    demo.settle()
    expect(not lacking(), f"colleagues have neither {lacking()} nor an archive: {sorted(b.files())}; the author is told {[s[:60] for s in a.says()]}")
    return "the deletions were undone"


play_on_demo(test)
