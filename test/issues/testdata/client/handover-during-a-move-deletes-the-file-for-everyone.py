#!/usr/bin/env python3
"""In a move between folders, "the deletion leaves only once the copy is acknowledged, across restarts".

A large synced file is moved to another folder with mv, and the client is restarted by SIGHUP meanwhile, as an upgrade
does (HOW=TERM: stopped and started). The colleague must have the file in one folder or the other.
CONTROL=1: there is no restart.
"""
import os
import signal
import time

from harness import CONTROL, Wrong, given, play_on_demo, until

SIZE = 96 << 20


def test(demo, a, b):
    demo.admin("folder", "create", "two")
    for device in a, b:
        demo.admin("member", "add", "two", device.name)
    given(until(lambda: (a.mount / "two").is_dir() and (b.mount / "two").is_dir(), 60), "the second folder did not appear")
    a.sh(f"head -c {SIZE} /dev/urandom > film.raw")
    demo.settle()
    copy = a.mount / "two/film.raw"
    mv = demo.start("mv", a / "film.raw", copy, cwd="/")
    while mv.poll() is None and not (copy.exists() and copy.stat().st_size):
        pass
    given(mv.poll() is None, "mv was too fast")
    demo.suspend(mv.pid)  # So that the restart falls inside the move on a machine of any speed.
    time.sleep(0.5)
    given(copy.stat().st_size < SIZE, "mv was too fast")
    if not CONTROL:
        a.restart(signal.Signals["SIG" + os.environ.get("HOW", "HUP")])
    demo.wake(mv.pid)
    mv.wait()
    time.sleep(3)
    demo.settle()
    has_it = lambda device: (device / "film.raw").exists() or (device.mount / "two/film.raw").exists()
    if not has_it(b):
        said = a.says()
        a.vouch("discard", copy, check=False)
        demo.settle()
        raise Wrong(f"mv exited {mv.returncode}, and dev2 has the file in neither folder; dev1 says {said}. "
                    f"After `vouch discard`, dev1 {'has' if has_it(a) else 'lacks'} it and dev2 {'has' if has_it(b) else 'lacks'} it")
    return "the colleague has the file"


play_on_demo(test)
