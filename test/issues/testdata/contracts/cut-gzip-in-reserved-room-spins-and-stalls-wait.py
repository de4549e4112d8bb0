#!/usr/bin/env python3
"""A download of a 16 GiB dump.csv.gz was given its full size first, and broke off after 1 MiB, so the rest is a hole. It is copied over a whole one.

The check takes the zeros for deflate's shortest code and inflates them all, with one core, for minutes. Meanwhile the stump is everyone's
with no mark, and every `vouch wait` on the device fails, blaming "the servers or a repair", though all is sent.
CONTROL=1 has the same cut without the hole. The file takes 1 MiB of disk.
"""
import gzip
import os
import time
from pathlib import Path

from harness import CONTROL, expect, given, play_on_demo, run, until

SIZE = 16 << 30


def seconds_used(device):
    fields = Path(f"/proc/{device.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def test(demo, ana, ben):
    dump = gzip.compress(b"".join(b"%d\n" % i for i in range(1_000_000)), 6)
    (demo.plain / "whole").write_bytes(dump)
    (demo.plain / "cut").write_bytes(dump[:1 << 20])
    if not CONTROL:
        os.truncate(demo.plain / "cut", SIZE)
    run("cp", demo.plain / "whole", ana / "dump.csv.gz")
    demo.settle()
    began, before = time.monotonic(), seconds_used(ana)
    run("cp", demo.plain / "cut", ana / "dump.csv.gz")
    ana.sh("echo unrelated > note.txt")
    given(until(lambda: (ben / "note.txt").exists(), 30), "the later save did not arrive")
    waited = ana.vouch("wait", "--timeout", "60s", check=False)
    state = os.getxattr(ana / "dump.csv.gz", "user.vouch.state").decode()
    facts = f"after {time.monotonic() - began:.0f} s and {seconds_used(ana) - before:.0f} s of processor time the stump is {state!r}"
    expect(state != "synced" and "not in sync after" not in waited.stderr,
           f"{facts}, the colleague's file has {(ben / 'dump.csv.gz').stat().st_size} bytes and {ben.says()}, and wait says {waited.stderr.splitlines()[-1:]}")
    return facts


play_on_demo(test)
