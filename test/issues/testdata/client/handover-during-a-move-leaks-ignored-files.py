#!/usr/bin/env python3
"""Ignored files stay on the device when their directory is moved, also if the client restarts meanwhile.

A directory of ignored files is moved to another folder with mv, and the client is restarted by SIGHUP, as an upgrade
does. CONTROL=1: there is no restart.
"""
import os
import signal

from harness import CONTROL, expect, given, play_on_demo, until

COUNT = 600


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    for device in a, b:
        demo.admin("member", "add", "two", device.name)
    given(until(lambda: (a.mount / "two").is_dir() and (b.mount / "two").is_dir(), 60), "the second folder did not appear")
    a.sh(f"echo '*.csv' > .vouchignore; mkdir p; for i in $(seq {COUNT}); do echo payroll $i > p/pay$i.csv; done")
    demo.settle()
    given(not b.files("p"), "the files were not ignored")
    mv = demo.start("mv", a / "p", a.mount / "two/p")
    given(until(lambda: (a.mount / "two/p").exists()), "mv did not begin")
    demo.suspend(mv.pid)  # So that the restart falls inside the move on a machine of any speed.
    given(len(os.listdir(a.mount / "two/p")) < COUNT, "mv was too fast")
    if not CONTROL:
        a.restart(signal.SIGHUP)
    demo.wake(mv.pid)
    mv.wait()
    demo.settle()
    leaked = b.files("../two")
    expect(not leaked, f"dev2 can read {len(leaked)} of the {COUNT} ignored files; mv exited {mv.returncode}")
    return "no ignored file left the device"


play_on_demo(test)
