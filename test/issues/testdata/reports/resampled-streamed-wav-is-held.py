#!/usr/bin/env python3
"""ffmpeg | sox -r RATE | ... leaves a whole WAV whose length was never filled in. SoX scales ffmpeg's stand-in by the rates, and Vouch takes that for a real length.

CONTROL=1: the rate stays as it is.
"""
from harness import CONTROL, given, need, play_on_demo, sh
from saves import expect_whole_files_sync


def test(demo, a, b):
    need("ffmpeg", "sox")
    cases, tone = {}, "ffmpeg -nostdin -v error -y -f lavfi -i sine=r=48000:d=1 -ac 2"
    for rate in (48000,) if CONTROL else (44100, 16000):
        sh(f"set -o pipefail; {tone} old.wav; {tone} -f wav - | sox -V1 -t wav - -r {rate} -t wav - | cat > new.wav; ffmpeg -nostdin -v error -y -i new.wav -f s16le samples", demo.plain)
        given((demo.plain / "samples").stat().st_size == rate * 4, "the recording is not whole")
        cases[f"take{rate}.wav"] = (demo.plain / "old.wav").read_bytes(), (demo.plain / "new.wav").read_bytes()
    return expect_whole_files_sync(demo, a, b, cases)


play_on_demo(test)
