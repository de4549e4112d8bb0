#!/usr/bin/env python3
"""Offline, a new file gets its line, a new rule stops it, and it is deleted. No line ever takes it off the list.

HOW=move has a move to a full folder, whose old name is filled again: `watch` prints a write of "NAME (moving)", which is not on this device.
CONTROL=1 leaves out the rule, or the quota.
"""
import json
import os
import signal
import subprocess
import time

from harness import CONTROL, VOUCH, expect, given, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film"), rig.admin("folder", "create", "full")
    ana = join(rig, "ana", "film", "full")
    watch = rig.world.start(VOUCH, "watch", ana / "film", "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    given(b"watching" in watch.stderr.readline(), "the watch did not begin")
    if os.environ.get("HOW") == "move":
        rig.admin("folder", "quota", "full", "none" if CONTROL else "1MiB")
        ana.sh("head -c 5M /dev/urandom > film/cut.raw")
        ana.wait()
        ana.sh("mv film/cut.raw full/; sleep 1; echo new > film/cut.raw; sleep 2")
    else:
        ana.vouch("pause")
        ana.sh("cd film; echo 1 > take.raw; sleep 1;" + (not CONTROL) * "echo '*.raw' > .vouchignore; sleep 1;" + "rm take.raw")
        ana.resume()
    ana.vouch("wait", check=False)
    time.sleep(1)
    watch.send_signal(signal.SIGINT)
    listed = set()
    for line in map(json.loads, watch.communicate()[0].splitlines()):
        listed.discard(line.get("from"))
        (listed.discard if line["change"] == "delete" else listed.add)(line["path"])
    ghosts = [path for path in listed if not (ana / path).exists()]
    expect(not ghosts, f"the lines leave {ghosts} listed, which the device does not have")
    return "the lines keep the list right"


play_on_network(test)
