#!/usr/bin/env python3
"""The names of unsent files are written outside the state directory, which may be the only encrypted place, and stay when it
is deleted. CONTROL=1: no file of that name is saved."""
import base64
import glob
import os
import shutil
import time

from harness import CONTROL, given, holding, play, put, small


def story(w):
    ana = small(w).device("ana")
    ana.vouch("pause")
    memory = ana.shared_memory()
    put(str(ana.shared) + ("/other.txt" if CONTROL else "/takeover-of-acme.txt"), "text")
    time.sleep(3), ana.stop(), shutil.rmtree(ana.state)
    given(memory, "the device's shared memory was not found")
    found = [f for name in memory for top in glob.glob(f"/var/tmp/{os.path.basename(name)}*") for text in ("takeover-of-acme", base64.b64encode(b"takeover-of-acm").decode()) for f in holding(top, text)]
    return not found, f"with the state deleted, the name is still in {found}" if found else "the name is not outside the state"


play(story)
