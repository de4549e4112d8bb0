#!/usr/bin/env python3
"""With one server dead, slow or cut off, saves keep flowing.

One of four block servers is silent, as after a power cut. A laptop that was offline has saved a file of 96 MiB, copied it
to another folder, and saved a note there. Once it connects, the copy goes up as splices of blocks that the servers have
yet to get, and each of those waits for the silent server before the block is sent whole.

CONTROL=1 keeps the silent server, and gives the second file bytes of its own, so that twice as much has to go up.
FAULT=cut (default), pause, kill or none says what befalls the server. MIB sets the size.
HOW=offline (default), limit (never offline, but with an upload limit of 20 MiB a second) or quota (never offline: the file
does not fit its folder's quota, so its author copies it to a folder that has room).
"""
import os
import signal
import time

from harness import CONTROL, Network, dash, get, play, say, seconds_until, spread

FAULT, HOW, MIB = os.environ.get("FAULT", "cut"), os.environ.get("HOW", "offline"), int(os.environ.get("MIB", 96))


def story(world):
    c = spread(world, 2, folders=["shared", "delivery"], shards=2)
    (a, b), out = c.devices, c.of("block")[0]
    new = lambda path: dash(f"head -c {MIB << 20} /dev/urandom > {a.mount}/{path}")

    def job(name, copy):
        """Seconds until the colleague reads the note that follows the two files."""
        if HOW == "offline":
            assert a.vouch("pause", check=False).returncode == 0
        new(f"shared/{name}")
        dash(f"cp {a.shared}/{name} {a.mount}/delivery/{name}") if copy else new(f"delivery/{name}")
        dash(f"echo ready > {a.mount}/delivery/{name}.txt")
        if HOW == "offline":
            time.sleep(2)
            assert a.vouch("resume", check=False).returncode == 0
        return seconds_until(lambda: get(f"{b.mount}/delivery/{name}.txt") == b"ready\n", 100) or 100

    if FAULT == "cut":
        world.isolate(out)
    elif FAULT != "none":
        out.send({"pause": signal.SIGSTOP, "kill": signal.SIGKILL}[FAULT])
    if HOW == "limit":
        assert a.vouch("limit", "--upload", "20MiB", check=False).returncode == 0
    usual = job("first", False)
    assert usual < 30 and a.in_sync() and b.in_sync(), "the machine is too slow to tell"
    say(f"two different files of {MIB} MiB, and a note: {usual:.1f} s")
    if HOW == "quota":
        c.must("folder", "quota", "shared", "1MiB"); time.sleep(3)
    for attempt in range(3):
        took = job(f"film{attempt}", not CONTROL)
        say(f"a file, {'another' if CONTROL else 'its copy'} and a note: {took:.1f} s")
        if took > 1.5 * usual + 8:
            return False, f"with one block server of four out, a copy and the note behind it took {took:.0f} s, where new content of that size took {usual:.1f} s"
        assert a.in_sync() and b.in_sync() or HOW == "quota"
    return True, "saves kept flowing"


play(story, kind=Network, in_memory=True)
