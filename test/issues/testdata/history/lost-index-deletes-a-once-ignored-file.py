#!/usr/bin/env python3
"""Contract.txt is moved to the ignored private/, which deletes it for everyone else. That directory is later
renamed to private-2026, and stays on the device. Then the device loses its index.

The file must be kept, or be in quarantine. CONTROL=1: the directory is not renamed.
"""
import shutil
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, dev1, dev2):
    dev1.sh("echo private/ > .vouchignore; mkdir private; echo 'the signed contract' > contract.txt")
    for step in ["mv contract.txt private/"] + ["mv private private-2026"] * (not CONTROL):
        demo.settle()
        dev1.sh(step)
        time.sleep(1)
    demo.settle()
    text = b"the signed contract\n"
    given(text in dev1.files().values() and text not in dev2.files().values(), "the file is not on dev1 alone")
    dev1.restart(meanwhile=lambda: shutil.rmtree(dev1.state / "index"))
    demo.settle()
    time.sleep(3)
    expect(text in [*dev1.files().values(), *(data for _, data in dev1.quarantined())],
           f"contract.txt is on no device: dev1 has {sorted(dev1.files())}, its quarantine {dev1.quarantined()}, and its status says {dev1.says()}")
    return "the private file outlasted the index"


play_on_demo(test)
