#!/usr/bin/env python3
"""A program reads a file and notes its mode while a colleague has the lock. After the unlock it saves, and puts that mode back.

CONTROL=1: nobody locks it.
"""
import os
import subprocess
import time

from harness import CONTROL, Cluster, given, play


def sh(device, script):
    return subprocess.run(["bash", "-ec", script], cwd=device.shared, capture_output=True, text=True, timeout=60)


def settle(*devices):
    for d in devices * 2:
        given(d.in_sync(), f"{d.name} is not in sync: {d.said}")


def story(world):
    c = Cluster(world, "c", metas=1, blocks=3, shards=1).start()
    c.must("folder", "create", "shared")
    ana, ben = c.device("ana"), c.device("ben")
    ways = {"script": "m=$(stat -c %a F); sleep 4; sed -i s/old/new/ F; sleep 1; chmod $m F",
            "editor": "python3 -c \"import os, time; m = os.stat('F').st_mode; open('F').read(); time.sleep(4); os.rename('F', 'F~'); "
                      "f = open('F', 'w'); f.write('new'); f.flush(); os.fsync(f); f.close(); os.chmod('F', m)\"",
            "replacer": "python3 -c \"import os, time; m = os.stat('F').st_mode; time.sleep(4); open('F').read(); "
                        "f = open('F.tmp', 'w'); f.write('new'); f.close(); os.replace('F.tmp', 'F'); os.chmod('F', m)\""}
    sh(ana, "; ".join(f"echo old > {w}" for w in ways))
    settle(ana, ben)
    for w in () if CONTROL else ways:
        given(ben.vouch("lock", f"{ben.shared}/{w}", check=False).returncode == 0, "lock")
    settle(ana, ben)
    programs = [subprocess.Popen(["bash", "-ec", script.replace("F", w)], cwd=ana.shared) for w, script in ways.items()]
    time.sleep(1.5)
    for w in ways:
        ben.vouch("unlock", f"{ben.shared}/{w}", check=False)
    given(not any([p.wait() for p in programs]), "a program failed")
    settle(ana, ben)
    modes = {w: oct(os.stat(f"{ben.shared}/{w}").st_mode)[-3:] for w in ways}
    return set(modes.values()) == {"644"}, f"with no lock left, Ben has the modes {modes}"


play(story)
