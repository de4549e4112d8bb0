#!/usr/bin/env python3
""""Send them" on the brake's notice does nothing, says nothing, and takes the notice away, if a file was saved since its last refresh.

Ana clears out Ben's old frames on purpose, which the brake stops, and a render goes on saving four frames a second.
CONTROL=1 has no render.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, until
from studio import Desktop, Terminal


def test(demo, ana, ben):
    at_ana = Terminal(demo, ana.shared)
    Terminal(demo, ben.shared)("mkdir old new; for i in $(seq 600); do echo frame $i > old/$i.txt; done")
    demo.settle()
    at_ana("rm -r old")
    given(until(lambda: ana.status()["braked"]), "the brake did not stop the deletion")
    if not CONTROL:
        at_ana.keys("for i in $(seq 60); do echo frame $i > new/$i.txt; sleep 0.25; done\n")
    time.sleep(1)
    desktop = Desktop(demo, ana)
    given(desktop.sees("stopped your changes"), "there was no notice of the brake")
    time.sleep(3)  # She reads it.
    given(desktop.press("Send them"), "there was no such button")
    sent = until(lambda: not (ben / "old").exists(), 25)
    expect(sent, f"25 s after Send them, {ana.status()['braked']} files are still braked, and {desktop.showing()} notices show; "
                 f"notices of a failure: {[n for n in desktop.notices() if 'Send them' in n[0]]}")
    return "Send them sent the changes"


play_on_demo(test)
