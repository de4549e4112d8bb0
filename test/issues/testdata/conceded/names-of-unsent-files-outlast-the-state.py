#!/usr/bin/env python3
"""The names of unsent files are written outside the state directory, which may be the only encrypted place, and stay when it
is deleted. CONTROL=1: no file of that name is saved."""
import base64
from scenes import *


def story(w):
    ana = small(w).device("ana")
    do(ana, "pause")
    put(ana.shared + ("/other.txt" if CONTROL else "/takeover-of-acme.txt"), "text")
    time.sleep(3), ana.stop(), shutil.rmtree(ana.state)
    need(ana.shm, "the device's shared memory was not found")
    found = [f for name in ana.shm for top in glob.glob(f"/var/tmp/{os.path.basename(name)}*") for text in ("takeover-of-acme", base64.b64encode(b"takeover-of-acm").decode()) for f in holding(top, text)]
    return not found, f"with the state deleted, the name is still in {found}" if found else "the name is not outside the state"


main(story)
