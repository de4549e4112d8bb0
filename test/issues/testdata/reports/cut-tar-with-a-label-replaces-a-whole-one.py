#!/usr/bin/env python3
"""An archive made with `tar --label`, or in the V7 format, has no "ustar" in its first block. It is never checked, so any cut passes.

CONTROL=1: tar's default format, with no label.
"""
import os

from harness import CONTROL, need, play_on_demo, run
from saves import expect_cut_files_noticed


def test(demo, a, b):
    need("tar")
    (demo.plain / "footage").write_bytes(os.urandom(1 << 20))
    cases = {}
    for name, option in ("labelled.tar", "--label=nightly"), ("v7.tar", "--format=v7"):
        run("tar", "cf", name, *([] if CONTROL else [option]), "footage", cwd=demo.plain)
        whole = (demo.plain / name).read_bytes()
        cases[name] = whole, whole[:256 << 10]
    return expect_cut_files_noticed(demo, a, b, cases)


play_on_demo(test)
