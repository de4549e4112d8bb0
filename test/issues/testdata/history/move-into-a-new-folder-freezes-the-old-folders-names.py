#!/usr/bin/env python3
"""dev2 is given a second folder, of 14,000 names, over a link of 500 kbit, and somebody there moves a file into it from `shared`. That `mv` waits. No fault. Needs root.
Meanwhile dev1 publishes a release in `shared`: mv live previous; mv next live; and a marker in status/.

Once dev2 reads the marker, live/scene.txt must be the new one. CONTROL=1: nobody moves a file.
"""
import os
import subprocess
import sys
import time

from harness import CONTROL, Network, dash, eventually, forked, get, play, spread

NAMES, HOW = 14000, os.environ.get("HOW")
CROWD = ["ls", "mv $OLD/mine.txt .", "mv frame3 $OLD", "mkdir d", "ln -s d link", "echo new >new", "rm frame9",
         "python3 -c 'import os, sys\ntry: os.rename(\"live\", \"x\", src_dir_fd=os.open(sys.argv[1], os.O_PATH))\nexcept OSError as e: assert e.errno == 18' $OLD"]


def fill(top):
    for i in range(NAMES):
        os.symlink(os.urandom(40).hex(), f"{top}/frame{i}")


def look(dev):
    line = "cat status/DONE live/scene.txt; stat -c %s notes.txt"
    got = subprocess.run(line, shell=True, cwd=dev.shared, capture_output=True, text=True)
    return got.stdout.split("\n")


def story(world):
    c = spread(world, 2, metas=1, blocks=3, gateways=1, shards=2)
    dev1, dev2 = c.devices
    if HOW in ("hidden", "hidden mv"):  # The client may not inspect programs, as under Yama.
        dev2.stop()
        dev2.before = ("setpriv", "--bounding-set", "-sys_ptrace", *dev2.before)
        dev2.start()
    c.admin("folder", "create", "film", check=False); c.admin("member", "add", "film", "dev1", check=False)
    assert eventually(lambda: os.path.isdir(f"{dev1.mount}/film"), 30)
    dash("mkdir live next status; echo 1 > mine.txt; echo 'release 1' > live/scene.txt; echo 'release 2' > next/scene.txt; echo 1 > notes.txt; echo 1 > old.txt", cwd=dev1.shared)
    forked(fill, f"{dev1.mount}/film")
    assert dev1.in_sync(120) and dev2.in_sync() and look(dev2)[0] == "release 1"
    dev2.link.slow("500kbit"); c.admin("member", "add", "film", "dev2", check=False)
    assert eventually(lambda: "film" in os.listdir(dev2.mount), 30)
    crowd = []
    if HOW == "crowd":
        crowd = [subprocess.Popen(line, shell=True, cwd=f"{dev2.mount}/film", env={**os.environ, "OLD": dev2.shared}, stdout=subprocess.DEVNULL) for line in CROWD]
    else:
        mover = [sys.executable, "-c", "import os, sys; os.rename(*sys.argv[1:])"] if HOW == "hidden" else ["mv"]
        subprocess.Popen(["true"] if CONTROL else [*mover, f"{dev2.shared}/mine.txt", f"{dev2.mount}/film/yours.txt"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert eventually(lambda: os.listdir(f"{dev2.state}/files/film"), 60), "the list did not begin to come"
    dash("mv live previous; mv next live; echo 1234 >> notes.txt; rm old.txt; sleep 0.5; echo 'release 2 is live' > status/DONE", cwd=dev1.shared)
    assert dev1.in_sync() and eventually(lambda: get(f"{dev2.shared}/status/DONE"), 40), "the marker never came"
    began, first = time.time(), look(dev2)
    assert dev2.status()["connected"] and len(os.listdir(f"{dev2.state}/files/film")) < NAMES, "dev2 is offline, or has the whole list already"
    want = ["release 2 is live", "release 2", "7", ""]
    if first == want:
        failed = [program.args for program in crowd if program.wait(300)]
        return not failed, f"these failed: {failed}" if failed else "the marker came with the new release"
    eventually(lambda: look(dev2) == want, 90, 0.2)
    return False, f"for {time.time() - began:.0f} s after the marker, the connected dev2 gave {first} in place of {want}"


play(story, kind=Network)
