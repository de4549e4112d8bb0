#!/usr/bin/env python3
"""A device joins a folder of 6,000 files over a 1 Mbit link, and is paused and resumed before it has the whole list. Needs root.

Once it says that it is connected, a marker must not show without what was saved before it.
HOW=kill kills and restarts its client instead. CONTROL=1: nothing interrupts the join.
"""
import contextlib
import os
import time

from harness import Network, eventually, forked, play, save, spread

FILES, HOW = 6000, None if os.environ.get("CONTROL") == "1" else os.environ.get("HOW", "pause")


def fill(top):
    os.mkdir(top + "/data")
    for i in range(FILES):
        save(f"{top}/data/frame{i}.dat", b"%d\n" % i * 40, sync=False)
    for i in range(20):
        save(f"{top}/DONE{i}", b"all frames are there (%d)\n" % i)


def follow(dev, top):
    """Each moment at which the connected device lists a marker, and lacks frames."""
    began, wrong = time.time(), []
    while time.time() - began < 70:
        with contextlib.suppress(OSError):
            if dev.status().get("connected") and (markers := [n for n in os.listdir(top) if n.startswith("DONE")]):
                lacks = sum(not os.path.exists(f"{top}/data/frame{i}.dat") for i in range(0, FILES, FILES // 50))
                if not lacks:
                    return wrong
                if dev.status().get("connected"):
                    wrong.append((time.time(), markers[0], lacks))
        time.sleep(0.05)
    return wrong or None


def story(world):
    c = spread(world, 2, metas=1, blocks=3, gateways=1, shards=2)
    dev1, dev2 = c.devices
    c.admin("folder", "create", "film", check=False); c.admin("member", "add", "film", "dev1", check=False)
    assert eventually(lambda: os.path.isdir(f"{dev1.mount}/film"), 30)
    forked(fill, f"{dev1.mount}/film")
    assert dev1.in_sync(90)
    dev2.link.slow("1mbit"); c.admin("member", "add", "film", "dev2", check=False)
    assert eventually(lambda: dev2.status().get("incoming"), 40), "the join did not begin"
    if HOW == "pause":
        dev2.vouch("pause"); dev2.vouch("resume")
    elif HOW:
        time.sleep(0.3); dev2.kill(); dev2.start()
    wrong = forked(follow, dev2, f"{dev2.mount}/film", seconds=100)
    assert wrong is not None, "the folder never arrived"
    if wrong:
        return False, f"for {wrong[-1][0] - wrong[0][0]:.1f} s dev2 was connected and listed {wrong[0][1]}, while {wrong[0][2]} of 50 frames gave ENOENT"
    return True, "no marker showed without its frames"


play(story, kind=Network)
