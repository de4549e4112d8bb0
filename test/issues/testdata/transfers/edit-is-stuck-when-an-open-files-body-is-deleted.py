#!/usr/bin/env python3
"""A program has an ordinary 64 MiB file open, and its stored copy is deleted beneath the mount. Another program changes one page, fsyncs and closes.

The servers have every block, so the edit must reach the colleague. CONTROL=1: nothing has the file open.
"""
import random
import time

from gaps import edit
from harness import CONTROL, MiB, digest, expect, given, join, play_on_network, run, sha, until

SIZE, AT = 64 * MiB, 45 * MiB


def test(rig):
    rig.admin("folder", "create", "shared")
    office, laptop = join(rig, "office", "shared"), join(rig, "laptop", "shared")
    right, path = bytearray(random.Random(1).randbytes(SIZE)), laptop / "shared/table.dat"
    (rig.world.plain / "table.dat").write_bytes(right)
    office.sh(f"cp {rig.world.plain}/table.dat shared/")
    rig.settle()
    stored = [p for p in laptop.state.rglob("*") if p.is_file() and p.stat().st_size == SIZE]
    given(stored, "the stored file was not found")
    laptop.stop(), laptop.start(), laptop.wait()
    holder = rig.world.start("bash", "-c", f"exec sleep 100 < {'/dev/null' if CONTROL else path}")
    time.sleep(0.5)
    run("head", "-c", "100", path)
    for p in stored:
        p.unlink()
    edit(path, AT)
    right[AT:AT + 4096] = b"E" * 4096
    arrives = lambda: until(lambda: digest(office / "shared/table.dat") == sha(right), 20, 1)
    if not arrives():
        said = laptop.says()
        holder.kill()
        expect(False, f"the edit did not arrive in 20 s, and {'did' if arrives() else 'still did not'} once the file was closed; status said {said}")
    done = laptop.vouch("wait", "--timeout", "20s", check=False)
    if done.returncode:
        said = laptop.says()
        holder.kill()
        expect(False, f"the edit arrived, but `wait` says {done.stderr.splitlines()[-1]!r}, and exits {laptop.vouch('wait', '--timeout', '20s', check=False).returncode} once the file is closed; status said {said}")
    return "the edit arrived, and the laptop is in sync"


play_on_network(test)
