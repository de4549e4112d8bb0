#!/usr/bin/env python3
"""syncing#moves: a deletion of bytes that the device has just saved in another folder leaves only once that copy is acknowledged.

The other folder is over its quota, so the copy waits. HOW picks the route. CONTROL=1: plain cp and rm.
"""
import os
import signal

from harness import CONTROL, expect, given, play_on_demo, until
from twofolders import folders

ROUTES = {
    "second": "cp f ../three/f; cp f ../two/f; sleep 1; rm ../three/f",  # First copied to the wrong folder.
    "source": "cp $PLAIN/f ../two/f",  # Put in the wrong folder, then copied again from the card.
    "restart": "cp f $PLAIN/g; RESTART cp $PLAIN/g ../two/f",  # As an editor's Save As, after an upgrade.
    "twice": "tar cf $PLAIN/t f; tar xf $PLAIN/t -C ../three; sleep 1; rm ../three/f; tar xf $PLAIN/t -C ../two",
}


def test(demo, a, b):
    folders(demo, "two", "three")
    demo.admin("folder", "quota", "two", "1KB")
    a.sh(f"head -c 200000 /dev/urandom > {demo.plain}/f; cp {demo.plain}/f f")
    demo.settle()
    for i, step in enumerate(("cp f ../two/f" if CONTROL else ROUTES[os.environ.get("HOW", "second")]).split("RESTART")):
        if i:
            a.restart(signal.SIGHUP)
        a.sh(f"PLAIN={demo.plain}; {step}")
    a.sh("sleep 1; rm f")
    gone = until(lambda: not (b / "f").exists(), 6)
    given(not (b.mount / "two/f").exists(), "the quota did not stop the copy")
    expect(not gone, f"dev2 has the file in no folder: {list(b.files('..'))}")
    return "the colleague keeps the original"


play_on_demo(test)
