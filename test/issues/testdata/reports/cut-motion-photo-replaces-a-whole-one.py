#!/usr/bin/env python3
"""A HEIF or AVIF motion photo, as phones save it, has its film in a last box named mpvd. A cut in that box passes, though boxes must be whole.

CONTROL=1: the box is named free.
"""
from harness import CONTROL, need, play_on_demo, sh
from saves import expect_cut_files_noticed


def test(demo, a, b):
    need("ffmpeg")
    film = "ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=320x240:d=2 -threads 1"
    sh(f"{film} -frames 1 -cpu-used 8 still.avif; {film} -c mpeg4 -q 2 film.mp4", demo.plain)
    clip = (demo.plain / "film.mp4").read_bytes()
    whole = (demo.plain / "still.avif").read_bytes() + (8 + len(clip)).to_bytes(4, "big") + (b"free" if CONTROL else b"mpvd") + clip
    return expect_cut_files_noticed(demo, a, b, {"motion.avif": (whole, whole[:len(whole) // 2])})


play_on_demo(test)
