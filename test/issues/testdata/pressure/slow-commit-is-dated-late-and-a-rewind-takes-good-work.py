#!/usr/bin/env python3
"""The log gives the time of each save, and a rewind takes a folder back to how it was at a time.

A laptop on a slow link saves a picture of 900 kB, and retouches it. Seconds after that, it saves something bad. A colleague
rewinds the folder to a moment between the two. The servers date a save by its age when its commit *left* the device, counted back
from when the commit is *applied*, so the whole journey is added. The rewind deletes the picture, and exits 0.

HOW=slow (default): the link has 400 kbit. HOW=meta: the link is fast, and the metadata servers are paused for WAIT seconds.
CONTROL=1 leaves out the fault. CONTROL=offline pauses the device for as long instead, and the dates are right.
"""
import datetime
import os
import signal
import time

from harness import Network, dash, get, play, save, say, spread, text

HOW, WAIT = {"1": "none", "offline": "offline"}.get(os.environ.get("CONTROL"), os.environ.get("HOW", "slow")), int(os.environ.get("WAIT", 10))
now = lambda: datetime.datetime.now(datetime.timezone.utc).isoformat()


def story(world):
    c = spread(world, 2, shards=2)
    a, b = c.devices
    dash(f"echo good > {a.shared}/notes"); assert a.in_sync() and b.in_sync()
    if HOW == "slow": a.link.slow("400kbit")
    if HOW == "meta": [m.send(signal.SIGSTOP) for m in c.of("meta")]
    if HOW == "offline": assert a.vouch("pause", check=False).returncode == 0
    first = os.urandom(900000); good = first + b"retouched"
    save(f"{a.shared}/picture", first); say("saved the picture at", now())
    time.sleep(2)
    save(f"{a.shared}/picture", good); say("retouched it at     ", now())
    time.sleep(WAIT)
    moment = now(); say("the rewind goes to  ", moment)
    time.sleep(1)
    dash(f"echo bad > {a.shared}/notes")
    [m.send(signal.SIGCONT) for m in c.of("meta")]; a.vouch("resume")
    assert a.in_sync(120) and b.in_sync()
    say(text(b.vouch("log", b.shared, check=False)))
    r = b.vouch("rewind", "shared", "--to", moment, "--yes", check=False); say(text(r))
    assert r.returncode == 0 and b.in_sync() and get(f"{b.shared}/notes") == b"good\n"
    if not os.path.exists(f"{b.shared}/picture"):
        return False, f"the rewind exited 0, and deleted a file that had been saved {WAIT + 2} s before the time that it went to"
    return get(f"{b.shared}/picture") == good, "the picture is there, " + ("as it was then" if get(f"{b.shared}/picture") == good else "without its last save")


play(story, kind=Network, in_memory=True)
