#!/usr/bin/env python3
"""Offline, a script filters a file on demand through /tmp. The mount gives EIO, which the filter takes for the end.
Every step exits 0, under `set -eo pipefail`, and the empty file replaces the good one for everyone, neither held nor marked.

HOW=grep has a filter that fails, in a script that goes on. CONTROL=1 has the temporary file in the folder.
"""
import os
import time

from harness import CONTROL, expect, join, play_on_network

FILTERS = {"perl": 'perl -pe s/take/shot/ list.txt > "$T"', "grep": 'grep -v reject list.txt > "$T" || true'}


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ben.sh("seq -f 'take %g' 3000 > film/list.txt")
    rig.settle()
    ben.vouch("evict", "film")
    ben.vouch("pause")
    ben.sh(f'set -o pipefail; cd film; T=$(mktemp {CONTROL * "-p ."}); {FILTERS[os.environ.get("HOW", "perl")]}; mv "$T" list.txt', check=False)
    time.sleep(2)
    ben.resume()
    rig.settle()
    lines, state = int(ana.sh("wc -l < film/list.txt").stdout), ana.vouch("status", "film/list.txt").stdout.strip()
    expect(lines == 3000 or "doubted" in state, f"ana has {lines} of 3000 lines, as {state!r}; the statuses say {ana.says() + ben.says()}")
    return "the colleague kept the good file, or the save is marked"


play_on_network(test)
