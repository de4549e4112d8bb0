#!/usr/bin/env python3
"""A program closes a PNG that lacks most of its rows, or 3 of a film's 10 frames, and fails 3 s later. That must be marked, as half a text is.

CONTROL=1: the same program writes half a text.
"""
import os
import struct
import sys
import time
import zlib
from pathlib import Path

from harness import CONTROL, expect, need, play_on_demo, run
from saves import state

WRITE = """import sys,time
with open(sys.argv[2],'wb') as f: f.write(open(sys.argv[1],'rb').read())
time.sleep(3); sys.exit('the encoder failed')
"""


def png(rows, side=200):
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    pixels = b"".join(b"\0" + os.urandom(side) for _ in range(rows))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack(">2I5B", side, side, 8, 0, 0, 0, 0)) + chunk(b"IDAT", zlib.compress(pixels)) + chunk(b"IEND", b"")


def film(kind, frames):
    run("ffmpeg", "-nostdin", "-v", "error", "-y", "-f", "lavfi", "-i", "testsrc2=s=160x120", "-frames", frames, "-threads", 1, "-f", kind, path := Path(os.environ["TMPDIR"]) / "film")
    return path.read_bytes()


def test(demo, a, b):
    need("ffmpeg")
    cases = {"list.txt": (b"shot\n" * 9000, b"shot\n" * 2000)} if CONTROL else {
        "rows.png": (png(200), png(50)), "film.mjpeg": (film("mjpeg", 10), film("mjpeg", 3)), "film.apng": (film("apng", 10), film("apng", 3))}
    for name, (whole, half) in cases.items():
        (demo.plain / name).write_bytes(whole)
        a.sh(f"cp {demo.plain}/{name} .")
        (demo.plain / name).write_bytes(half)
    demo.settle()
    for name in cases:
        run(sys.executable, "-Sc", WRITE, demo.plain / name, a / name, check=False)
    time.sleep(3)
    demo.settle()
    theirs = b.files()
    wrong = [name for name, (_, half) in cases.items() if theirs[name] == half and state(b, name) == "synced"]
    expect(not wrong, f"half of each of {wrong} replaced the colleague's whole one with no mark, though its program failed 3 s later")
    return "each half file was held or marked"


play_on_demo(test)
