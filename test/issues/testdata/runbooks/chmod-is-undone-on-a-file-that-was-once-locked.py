#!/usr/bin/env python3
"""A colleague locks and unlocks some files, which Ana lists meanwhile. Later she saves each and makes it read-only.

CONTROL=1: nobody locks them.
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
    ways = {"redirect": "echo final > F; chmod 444 F", "append": "echo final >> F; chmod a-w F",
            "python": "python3 -c \"import os; f = open('F', 'w'); f.write('final'); f.close(); os.chmod('F', 0o444)\"",
            "rename": "echo final > F.new; chmod 444 F.new; mv F.new F"}
    sh(ana, "; ".join(f"echo draft > {w}" for w in ways))
    for verb in () if CONTROL else ("lock", "unlock"):
        settle(ana, ben)
        for w in ways:
            given(ben.vouch(verb, f"{ben.shared}/{w}", check=False).returncode == 0, verb)
        settle(ana, ben)
        sh(ana, "ls -l")
    time.sleep(2)
    sh(ana, "; ".join(f"cat {w}; echo second draft > {w}" for w in ways))
    settle(ana, ben)
    for w, script in ways.items():
        given(sh(ana, script.replace("F", w)).returncode == 0, w)
    settle(ana, ben)
    modes = {w: [oct(os.stat(f"{d.shared}/{w}").st_mode)[-3:] for d in (ana, ben)] for w in ways}
    return all(m == ["444"] * 2 for m in modes.values()), f"chmod exited 0, and the modes on both devices are {modes}; problems: {ana.status()['problems']}"


play(story)
