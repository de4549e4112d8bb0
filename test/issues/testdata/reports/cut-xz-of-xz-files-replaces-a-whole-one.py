#!/usr/bin/env python3
"""xz stores what it cannot compress as it is. So a cut .tar.xz of .xz files has an inner file's footer near its end, and passes.

CONTROL=1: the members are gzips.
"""
import gzip
import lzma
import random

from harness import CONTROL, need, play_on_demo, sh
from saves import expect_cut_files_noticed


def test(demo, a, b):
    need("tar", "xz")
    dice = random.Random(1)
    (demo.plain / "logs").mkdir()
    for i in range(30):
        (demo.plain / f"logs/{i}").write_bytes((gzip if CONTROL else lzma).compress(dice.randbytes(dice.randrange(60000, 200000)).hex().encode()))
    sh("tar --sort=name --mtime=@0 -cJf logs.tar.xz logs", demo.plain)
    whole = (demo.plain / "logs.tar.xz").read_bytes()
    return expect_cut_files_noticed(demo, a, b, {f"logs{i}.tar.xz": (whole, whole[:i << 18]) for i in range(1, 13)})


play_on_demo(test)
