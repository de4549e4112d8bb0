#!/usr/bin/env python3
"""An open editor erases a colleague's edit, with no conflict copy and no mark, if the shot went to another folder and came back.

Ana has a scene open in Blender, and moves its shot to the folder `review`. Ben fixes the scene there. Ana moves the shot back, and saves.
CONTROL=1 has `review` as a directory of the same folder, and her save becomes a conflict copy.
"""
from pathlib import Path

from harness import CONTROL, expect, given, need, play_on_demo, until
from studio import Terminal


def blender(demo, device):
    terminal = Terminal(demo, device.mount)
    terminal(f"PATH=/usr/bin:$PATH blender -b -t 1 --factory-startup --python {Path(__file__).resolve().with_name('blender.py')}")
    return terminal


def test(demo, ana, ben):
    need("blender")
    review = "shared/review" if CONTROL else "review"
    demo.admin("folder", "create", "review")
    demo.admin("member", "add", "review", ana.name, ben.name)
    given(until(lambda: (ana.mount / "review").is_dir() and (ben.mount / "review").is_dir()), "the second folder did not come")
    at_ana, hers, his = Terminal(demo, ana.mount), blender(demo, ana), blender(demo, ben)
    at_ana("mkdir shared/shot shared/review; echo '*.blend1' | tee shared/.vouchignore > review/.vouchignore")
    demo.settle()
    hers("save shared/shot/scene.blend")
    demo.settle()
    at_ana(f"mv shared/shot {review}/")
    demo.settle()
    for command in f"open {review}/shot/scene.blend", "add BensFix", f"save {review}/shot/scene.blend":
        his(command)
    demo.settle()
    at_ana(f"mv {review}/shot shared/")
    demo.settle()
    given(b"BensFix" in ben.files("shot")["scene.blend"], "Ben's fix did not come back with the shot")
    hers("add AnasNext")
    hers("save shared/shot/scene.blend")
    demo.settle()
    scenes = {name: text for name, text in ben.files("shot").items() if name.endswith(".blend")}
    expect(any(b"BensFix" in text for text in scenes.values()) or ben.status()["doubted"],
           f"Ben's fix is in none of {list(scenes)}; conflicts: {ben.json('conflicts')}; Ben is told {ben.says()}, and Ana {ana.says()}")
    return f"Ben's fix stands, or he is told: {list(scenes)}"


play_on_demo(test)
