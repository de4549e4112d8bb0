#!/usr/bin/env python3
"""A settings file or Makefile whose first word is BLENDER_VERSION is taken for a cut scene.

CONTROL=1: that line comes second.
"""
from harness import CONTROL, play_on_demo
from saves import expect_whole_files_sync


def test(demo, a, b):
    texts = {"versions.conf": (b"BLENDER_VERSION=4.2.1\n", b"PYTHON_VERSION=3.11\n"), "Makefile": (b"BLENDER_VER ?= 4.2\n", b"all:\n\t./render.sh\n")}
    return expect_whole_files_sync(demo, a, b, {name: (rest, rest + line if CONTROL else line + rest) for name, (line, rest) in texts.items()})


play_on_demo(test)
