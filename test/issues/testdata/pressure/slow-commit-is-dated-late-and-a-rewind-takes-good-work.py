#!/usr/bin/env python3
"""The log gives the time of each save, and a rewind takes a folder back to how it was at a time.

A laptop on a slow link saves a picture of 900 kB, and retouches it. Seconds after that, it saves something bad. A colleague
rewinds the folder to a moment between the two. The servers date a save by its age when its commit *left* the device, counted back
from when the commit is *applied*, so the whole journey is added. The rewind deletes the picture, and exits 0.

HOW=slow (default): the link has 400 kbit. HOW=meta: the link is fast, and the metadata servers are paused for WAIT seconds.
CONTROL=1 leaves out the fault. CONTROL=offline pauses the device for as long instead, and the dates are right.
"""
from core import *

HOW, WAIT = {"1": "none", "offline": "offline"}.get(os.environ.get("CONTROL"), os.environ.get("HOW", "slow")), int(os.environ.get("WAIT", 10))
now = lambda: datetime.datetime.now(datetime.timezone.utc).isoformat()


def main():
    with Rig(2, shards=2) as c:
        a, b = c.devs
        sh(f"echo good > {a.shared}/notes"); assert a.wait() and b.wait()
        if HOW == "slow": a.slow("400kbit")
        if HOW == "meta": [m.send(signal.SIGSTOP) for m in c.metas]
        if HOW == "offline": assert a.cmd("pause").returncode == 0
        first = os.urandom(900000); good = first + b"retouched"
        put(a.shared + "/picture", first, True); say("saved the picture at", now())
        time.sleep(2)
        put(a.shared + "/picture", good, True); say("retouched it at     ", now())
        time.sleep(WAIT)
        moment = now(); say("the rewind goes to  ", moment)
        time.sleep(1)
        sh(f"echo bad > {a.shared}/notes")
        [m.send(signal.SIGCONT) for m in c.metas]; a.cmd("resume")
        assert a.wait(120) and b.wait()
        say(text(b.cmd("log", b.shared)))
        r = b.cmd("rewind", "shared", "--to", moment, "--yes"); say(text(r))
        assert r.returncode == 0 and b.wait() and get(b.shared + "/notes") == b"good\n"
        if not os.path.exists(b.shared + "/picture"):
            return False, f"the rewind exited 0, and deleted a file that had been saved {WAIT + 2} s before the time that it went to"
        return get(b.shared + "/picture") == good, "the picture is there, " + ("as it was then" if get(b.shared + "/picture") == good else "without its last save")


verdict(main)
