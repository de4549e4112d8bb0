#!/usr/bin/env python3
"""The winner of a race is told that her save became the conflict copy, and "Keep mine" replaces her work with the loser's.

It is enough that she has moved the copy along with its original, as `mv * done/` does. TIDY='chmod -R g+w .' does it too.
CONTROL=1 leaves the tidying out.
"""
import os
import time

from harness import CONTROL, expect, given, play_on_demo
from studio import Desktop, Terminal


def test(demo, ana, ben):
    at_ana, at_ben = Terminal(demo, ana.shared), Terminal(demo, ben.shared)
    at_ana("mkdir done; echo draft > script.txt")
    demo.settle()
    ben.pause()
    at_ben("sed -i s/draft/ben/ script.txt")
    at_ana("sed -i s/draft/ana/ script.txt; vouch wait || [ $? = 3 ]")
    ben.resume()
    demo.settle()
    given(len(ana.json("conflicts")) == 1 and ana.files()["script.txt"] == b"ana\n", "Ana should have won a race")
    desktop = Desktop(demo, ana)
    if not CONTROL:
        at_ana(os.environ.get("TIDY", "mv script* done/"))
    demo.settle()
    told = desktop.sees("Your save became a conflict copy", 7)
    if told and desktop.press("Keep mine"):
        time.sleep(2)
        demo.settle()
    files = ben.files()
    expect(b"ana\n" in files.values(), f"Ana was told {told and told[0][0]!r} of Ben's copy. She pressed Keep mine, and the folder now has only {files}")
    expect(not told, f"Ana was told that Ben's copy is her save: {told}")
    return "Ana is not told that Ben's copy is hers, and her save stands"


play_on_demo(test)
