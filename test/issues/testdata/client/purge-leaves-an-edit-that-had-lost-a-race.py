#!/usr/bin/env python3
"""An edit waits behind its device's upload. A colleague saves the same file, so the edit steps aside to a provisional name.
An administrator then purges the file. No fault.

The device must drop the file with its unsent edits. The servers never had a conflict copy, so `purge` names none.
CONTROL=1: the colleague does not save it first.
"""
import os

from harness import CONTROL, Wrong, expect, given, play_on_demo, save, until

SECRET = b"SALARY-OF-THE-DIRECTOR\n"


def test(demo, dev1, dev2):
    def having(device):
        for d in dev2, dev1, dev2:
            d.vouch("wait", check=False)
        return [name for name, data in device.files().items() if SECRET in data]

    save(dev1 / "pay.txt", SECRET)
    demo.settle()
    dev2.vouch("limit", "--upload", "512KiB")
    save(dev2 / "clip.dat", os.urandom(20 << 20))
    dev2.sh("echo mine >> pay.txt")
    if not CONTROL:
        dev1.sh("echo theirs >> pay.txt")
        given(until(lambda: any("conflict" in name for name in os.listdir(dev2.shared))), "the edit did not step aside")
    said = demo.admin("purge", "shared/pay.txt", "--yes").stdout
    given("conflict" not in said, "the edit had left already")
    dev2.vouch("limit", "--upload", "0")
    if not until(lambda: not having(dev2), 10):
        left, says = having(dev2), dev2.says()
        dev2.sh("echo later >> pay*")
        raise Wrong(f"dev2 keeps the purged bytes in {left}, and says {says}. After one more edit there, dev1 has them in {having(dev1)}")
    expect(not having(dev1), "the purged bytes came back to dev1")
    return "the purged bytes are on neither device"


play_on_demo(test)
