#!/usr/bin/env python3
"""A likely secret stays on its device, and so does the new file by which a script rewrites it within 2 s.

A script filters `.env` into `new`, and renames that back a second later. In between the client is restarted with SIGHUP,
as by an upgrade. CONTROL=1: no restart.
"""
import signal
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, a, b):
    a.sh("printf 'SECRET=1\\nOLD=2\\n' > .env")
    demo.settle(30)
    job = demo.start("bash", "-ec", "grep -v OLD .env > new; sleep 1.3; mv new .env; true", cwd=a.shared)
    time.sleep(.2)
    if not CONTROL:
        a.restart(signal.SIGHUP)
    given(job.wait() == 0, "the script failed")
    demo.settle(30)
    expect(not (sent := b.revisions()), f"dev2 can read {sent}")
    return "nothing left the device"


play_on_demo(test)
