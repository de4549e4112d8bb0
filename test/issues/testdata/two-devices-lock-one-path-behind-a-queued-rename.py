#!/usr/bin/env python3
"""L1: "One device holds a lock"; `lock` takes the file that has the path on the servers (row 129).

dev1's rename of draft.psd to final.psd waits behind an upload. It locks final.psd: exit 0. dev2 saves a final.psd and locks it: exit 0 too.
dev1 then works on its locked file, which ends under a conflict name.
CONTROL=1: no upload, so the rename has left.
"""
from names import *


def test(demo, a, b):
    sh(a, "echo draft >draft.psd"); settle(a, b)
    if not CONTROL:
        sh(a, "$VOUCH limit --upload 100KiB >/dev/null; head -c 20M /dev/urandom >film")
    mine = sh(a, "sleep 1; mv draft.psd final.psd; sleep 1; timeout 8 $VOUCH lock final.psd; r=$?; $VOUCH locks; exit $r", check=False).returncode
    theirs = sh(b, "sleep 1; echo dev2 >final.psd; $VOUCH lock final.psd", check=False).returncode
    sh(a, "echo work of dev1 >final.psd; $VOUCH limit --upload 1GiB >/dev/null", check=False)
    settle(a, b)
    sh(a, "$VOUCH locks; grep -r . --exclude film")
    return ["both devices were given the lock of final.psd"] if mine == theirs == 0 else []


main(test)
