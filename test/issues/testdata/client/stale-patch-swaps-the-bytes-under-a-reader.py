#!/usr/bin/env python3
"""Programs that have a file open keep the revision that they opened.

A copier is half way through a colleague's revision when a stale program patches 4 bytes of the file, which makes a conflict copy.
What the copier reads must be the colleague's revision. CONTROL=1: the patcher has read that revision too.
"""
import os
import subprocess
import sys

from harness import CONTROL, expect, given, play_on_demo

SIZE = 2 << 20


def program(demo, cwd):
    child = demo.start(sys.executable, "-Sc", "import os,sys\nfor l in sys.stdin: exec(l); print(flush=True)", cwd=cwd, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(line):
        print(line, file=child.stdin, flush=True)
        given(child.stdout.readline(), f"{line} failed: {demo.output()[-300:]}")
    return do


def test(demo, a, b):
    editor, copier, colleague = program(demo, a.shared), program(demo, a.shared), program(demo, b.shared)
    editor(f"f = open('scene.dat', 'wb'); f.write(b'o' * {SIZE}); f.close()")
    demo.settle(30)
    colleague(f"open('scene.dat').read(); f = open('scene.dat', 'wb'); f.write(b'N' * {SIZE}); f.close()")
    demo.settle(30)
    if CONTROL:
        editor("open('scene.dat').read()")
    copier("f = open('scene.dat', 'rb', 0); data = f.read(65536)")
    editor("f = os.open('scene.dat', os.O_WRONLY); os.pwrite(f, b'edit', 0); os.fsync(f); os.close(f)")
    demo.settle(30)
    copier("data += f.read(); f.close(); f = open('delivery.dat', 'wb'); f.write(data); f.close()")
    demo.settle(30)
    got = b.files()["delivery.dat"]
    expect(b"o" not in got, f"one descriptor gave {got.count(b'N')} bytes of the new revision and {got.count(b'o')} of the old; "
           f"the copy is {os.getxattr(b / 'delivery.dat', 'user.vouch.state').decode()} on dev2, which has {sorted(b.files())}")
    return "the reader kept its revision"


play_on_demo(test)
