#!/usr/bin/env python3
"""Twelve short, seeded runs of mv, cp, rsync and rm among three folders, with no fault, must end in sync.
It depends on timing, so they are done three times. Seeds 49, 57 and 59 have stuck. CONTROL=1: the three are directories of one folder.
"""
import random

from harness import CONTROL, Wrong, given, play_on_demo, sh
from twofolders import folders

TOPS = ["shared/1", "shared/2", "shared/3"] if CONTROL else ["shared", "two", "three"]


def steps(model, seed, s):
    r, last = random.Random(seed), None
    for i in range(6):
        names = sorted(str(p.relative_to(model)) for f in TOPS for p in (model / f / s).rglob("*"))
        x = last if last in names and r.random() < .75 else r.choice(names)
        is_dir = (model / x).is_dir()
        y = f"{r.choice(TOPS)}/{s}/" + r.choice("de" if is_dir else "abc")
        if x == y:
            continue
        of_dirs = [f"rm -rf {y}; mv {x} {y}"] * 3 + [f"cp -aT {x} {y}; rm -r {x}", f"rm -r {x}", f"rsync -aI --remove-source-files {x}/ {y}"]
        of_files = [f"mv {x} {y}"] * 4 + [f"cp {x} {y}", f"cp {x} {y}; rm {x}", f"rm {x}", f"sed -i s/^/e/ {x}", f"echo {s}{i} >> {x}", f"mv {x} {y}; echo n{s}{i} > {x}"]
        step = r.choice(of_dirs if is_dir else of_files)
        last = y if y in step and r.random() < .8 else x
        sh(step, model)
        yield step


def test(demo, a, b):
    folders(demo, "two", "three")
    for turn in range(3):
        runs = {seed: str(100 * turn + seed) for seed in range(48, 60)}
        for seed, s in runs.items():
            for root in demo.plain, (a, b)[seed % 2].mount:
                sh("".join(f"mkdir -p {f}/{s}/d; echo {f}{s}a > {f}/{s}/a; echo {f}{s}dd > {f}/{s}/d/a; touch {f}/{s}/d/b;" for f in TOPS), root)
        demo.settle()
        for seed, s in runs.items():
            sh("\n".join(steps(demo.plain, seed, s)), a.mount)
        if a.vouch("wait", "--timeout", "15s", check=False).returncode:
            given(holdups := a.status().get("holdups"), "the servers were slow")
            raise Wrong(f"not in sync after 15 s: {holdups}")
    return "all was sent"


play_on_demo(test)
