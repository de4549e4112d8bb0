#!/usr/bin/env python3
"""L5, row 118: opening a `.vouchlocks` file to write locks it and gets the newest revision.

dev1's rename of the file waits behind an upload, and dev2 saves it. dev1 shows that save, and nobody holds the lock.
Yet opening it to write hangs for 30 s and gives EAGAIN, until the unrelated upload ends.
CONTROL=1: the upload is not there.
"""
from names import *


def test(demo, a, b):
    sh(a, "echo '*.psd' >.vouchlocks; echo base >old.psd"); settle(a, b)
    if not CONTROL:
        sh(a, "$VOUCH limit --upload 100KiB >/dev/null; head -c 20M /dev/urandom >film")
    sh(a, "sleep 1; mv old.psd new.psd; sleep 2")
    sh(b, "echo newest >$(ls *.psd)"); settle(b)
    r = sh(a, "sleep 6; cat new.psd; echo more >>new.psd", check=False)
    return ["the open failed after 30 s, with the lock free"] if r.returncode else []


main(test)
