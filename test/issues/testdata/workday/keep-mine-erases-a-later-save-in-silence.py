#!/usr/bin/env python3
""""Keep mine" replaces saves that the colleague made after the notice came up, with no mark, and he is not told.

The notice does not change, and nothing on Ana's device has read those saves. CONTROL=1 has Ben save nothing more.
"""
import time

from harness import CONTROL, expect, given, play_on_demo
from studio import Desktop, Terminal


def test(demo, ana, ben):
    at_ana, at_ben = Terminal(demo, ana.shared), Terminal(demo, ben.shared)
    at_ana("echo draft > script.txt")
    demo.settle()
    ana.pause()
    at_ana("sed -i s/draft/ana/ script.txt")
    at_ben("sed -i s/draft/Draft/ script.txt; vouch wait || [ $? = 3 ]")
    ana.resume()
    demo.settle()
    desktop = Desktop(demo, ana)
    given(desktop.sees("Your save became a conflict copy"), "Ana got no notice")
    at_ana.type("diff script*")  # She sees that Ben has only changed a capital.
    if not CONTROL:
        at_ben("echo 'the whole second act' >> script.txt")
    demo.settle()
    time.sleep(3)
    if not desktop.press("Keep mine"):
        return "the button was taken away"
    time.sleep(2)
    demo.settle()
    files = ben.files()
    expect(CONTROL or b"second act" in b"".join(files.values()) or ben.status()["doubted"],
           f"Ben's later save is in no file: {files}; marks in the log: {[r['doubt'] for r in ben.json('log', ben / 'script.txt') if r['doubt']]}; Ben is told {ben.says()}")
    return "nothing that Ana had not seen was replaced in silence"


play_on_demo(test)
