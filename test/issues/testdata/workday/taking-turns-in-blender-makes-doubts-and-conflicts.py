#!/usr/bin/env python3
"""Two people who take turns on a scene in Blender, under `vouch lock` as the manual says, get a mark of doubt and then a conflict copy.

Each save moves the scene that it has just read to scene.blend1. CONTROL=1 ignores *.blend1.
"""
from pathlib import Path

from harness import CONTROL, expect, need, play_on_demo
from studio import Terminal


def test(demo, ana, ben):
    need("blender")
    if CONTROL:
        ana.sh("echo '*.blend1' > .vouchignore")
        demo.settle()
    blender = {device: Terminal(demo, device.shared) for device in (ana, ben)}
    for terminal in blender.values():
        terminal(f"PATH=/usr/bin:$PATH blender -b -t 1 --factory-startup --python {Path(__file__).resolve().with_name('blender.py')}")
    blender[ana]("save scene.blend")
    demo.settle()
    troubles = []
    for turn, device in enumerate([ana, ben, ana, ben], 1):
        device.vouch("lock", device / "scene.blend")
        for command in "open scene.blend", f"add turn{turn}", "save scene.blend":
            blender[device](command)
        device.vouch("unlock", device / "scene.blend")
        demo.settle()
        said = [text.split(". To undo")[0] for text in ana.says() + ben.says()] + [c["path"] for c in ana.json("conflicts")]
        troubles += [(turn, text) for text in said if text not in [old for _, old in troubles]]
    expect(not troubles, "; ".join(f"turn {turn}: {text}" for turn, text in troubles))
    return "four turns left no mark and no conflict copy"


play_on_demo(test)
