#!/usr/bin/env python3
"""`*.dump` has long been ignored. A program writes 9 MiB in a directory from mkdtemp, and renames that to x.dump as it closes it.
No revision has the bytes, so no server or colleague may. CONTROL=1: the file is from mkstemp instead."""
import os
import sys
import time
from pathlib import Path

from harness import CONTROL, expect, given, play_on_demo, run

PROGRAM = """import os, sys, tempfile, time
fd, name = tempfile.mkstemp(dir='.') if sys.argv[2] == 'True' else (os.open(n := tempfile.mkdtemp(dir='.') + '/out', os.O_WRONLY | os.O_CREAT), n)
os.write(fd, open(sys.argv[1], 'rb').read()); time.sleep(2); os.close(fd); os.rename(name, 'x.dump')"""


def test(demo, a, b):
    a.sh("echo '*.dump' > .vouchignore"), demo.settle(), time.sleep(1)
    secret = "card-" + os.urandom(12).hex()
    (demo.plain / "source").write_bytes(b"".join(secret.encode() + os.urandom(1 << 20) for _ in range(9)))
    run(sys.executable, "-c", PROGRAM, demo.plain / "source", CONTROL, cwd=a.shared)
    time.sleep(1), demo.settle()
    given("x.dump" in a.vouch("ignored").stdout, "the file was not ignored")
    found = sorted({Path(p).relative_to(demo.root / "d").parts[0] for p in run("grep", "-rlaF", "--exclude-dir", a.name, "--exclude-dir", b.mount.name, secret, demo.root / "d", check=False).stdout.split()})
    expect(not found, f"{a.status()['sent']['servers'] >> 20} MiB left, and the text is on {found}; revisions with content: {[p for p, _ in b.revisions()]}; dev1 says {a.says()}")
    return "no byte of the ignored file left"


play_on_demo(test)
