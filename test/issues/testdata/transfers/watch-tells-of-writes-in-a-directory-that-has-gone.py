#!/usr/bin/env python3
"""Moving a directory to an ignored place gives `write` lines for all its files, at paths that no longer exist. Nobody wrote them.

CONTROL=1 deletes the directory instead.
"""
import json
import signal
import subprocess
import time

from harness import CONTROL, VOUCH, expect, given, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ana = join(rig, "ana", "film")
    ana.sh("cd film; echo trash/ > .vouchignore; mkdir trash renders; echo 1 > renders/1.txt; echo 1 > renders/DONE")
    rig.settle()
    watch = rig.world.start(VOUCH, "watch", ana / "film", "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    given(b"watching" in watch.stderr.readline(), "the watch did not begin")
    ana.sh("rm -r film/renders" if CONTROL else "mv film/renders film/trash/")
    rig.settle()
    time.sleep(1)
    watch.send_signal(signal.SIGINT)
    lines = [(line["change"], line["path"]) for line in map(json.loads, watch.communicate()[0].splitlines())]
    given(("delete", "film/renders") in lines, f"the watch printed {lines}")
    expect(all(change != "write" for change, _ in lines), f"the watch printed {lines}")
    return "the watch told of no write"


play_on_network(test)
