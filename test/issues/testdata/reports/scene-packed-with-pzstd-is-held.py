#!/usr/bin/env python3
"""A scene that pzstd has compressed has several frames and no table of them. It is whole, and is taken for cut.

CONTROL=1: zstd compresses it, as one frame.
"""
import struct
import subprocess

from harness import CONTROL, given, need, play_on_demo
from saves import expect_whole_files_sync


def scene(version):
    block = lambda code, data: struct.pack("<4sIQII", code, len(data), 4096, 0, 1) + data
    return b"BLENDER-v300" + b"".join(block(b"DATA", struct.pack("<f", i + version) * 65536) for i in range(100)) + block(b"ENDB", b"")


def test(demo, a, b):
    need("zstd", "pzstd")
    pack = lambda data, *argv: subprocess.run([*argv, "-q", "-c"], input=data, capture_output=True, check=True).stdout
    packed = pack(scene(2), *(["zstd"] if CONTROL else ["pzstd", "-p", "2"]))
    given(pack(packed, "zstd", "-d") == scene(2), "the archive is not whole")
    return expect_whole_files_sync(demo, a, b, {"shot.blend.zst": (pack(scene(1), "zstd"), packed)})


play_on_demo(test)
