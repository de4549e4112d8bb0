#!/usr/bin/env python3
"""Programs that have a file open keep the revision that they opened, and nothing is overwritten silently.

One program opens a colleague's revision to read it, and one to append. A stale program patches each file, which makes a conflict copy.
The first then reads, and saves what it read with a line more. The second appends. CONTROL=1: the patcher has read those revisions too.
"""
import os
import subprocess
import sys

from harness import CONTROL, expect, given, play_on_demo


def program(demo, cwd):
    child = demo.start(sys.executable, "-Sc", "import os,sys\nfor l in sys.stdin: exec(l); print(flush=True)", cwd=cwd, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(line):
        print(line, file=child.stdin, flush=True)
        given(child.stdout.readline(), f"{line} failed: {demo.output()[-300:]}")
    return do


def test(demo, a, b):
    stale, fresh = program(demo, a.shared), program(demo, a.shared)
    stale("for n in 'read', 'list': f = open(n, 'wb'); f.write(b'o' * 2000000); f.close()")
    demo.settle(30)
    b.sh("sed -i s/o/N/g read; printf NNNNNNNNNN >> list")
    demo.settle(30)
    if CONTROL:
        stale("for n in 'read', 'list': open(n).read()")
    fresh("r, w = open('read', 'rb', 0), open('list', 'ab', 0)")
    stale("for n in 'read', 'list': f = os.open(n, os.O_WRONLY); os.pwrite(f, b'edit', 0); os.close(f)")
    demo.settle(30)
    fresh("data = r.read(); r.close(); f = open('read', 'wb'); f.write(data + b'+'); f.close(); w.write(b'+'); w.close()")
    demo.settle(30)
    found, faults = b.files(), []
    if not any(b"N" in data for name, data in found.items() if name.startswith("read")):
        faults.append(f"the colleague's edit is in no file, and 'read' is {os.getxattr(b / 'read', 'user.vouch.state').decode()}")
    faults += [f"{name} has {data.count(0)} zeros that nobody wrote" for name, data in found.items() if 0 in data]
    expect(not faults, "; ".join(faults))
    return "the colleague's edit stands, and no file has a gap"


play_on_demo(test)
