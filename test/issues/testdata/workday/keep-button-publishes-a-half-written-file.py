#!/usr/bin/env python3
""""Keep", on the notice that a colleague's save may be wrong, publishes this device's half-written files.

Ben exports two tables over Ana's, so she gets the notice "2 saves may be wrong". She exports both again. One export fails
half way, and is held; the other is still running. She presses "Keep", which says that Ben's saves may stand.
Everyone gets her two halves in their place. CONTROL=1 presses "Keep" before she exports.
"""
import time

from harness import CONTROL, expect, given, play_on_demo, until
from studio import Desktop, Terminal


def test(demo, ana, ben, cy):
    at_ana, also_at_ana, at_ben = Terminal(demo, ana.shared), Terminal(demo, ana.shared), Terminal(demo, ben.shared)
    at_ana("seq 1000 > failed.csv; seq 1001 > running.csv")
    demo.settle()
    at_ben("seq 2000 > failed.csv; seq 2001 > running.csv")
    demo.settle()
    good, desktop = cy.files(), Desktop(demo, ana)
    given(desktop.sees("may be wrong"), "Ana got no notice of Ben's saves")
    if CONTROL:
        given(desktop.press("Keep"), "there was no Keep button")
        given(until(lambda: not ana.status()["doubted"]), "Keep settled nothing")
    (demo.plain / "export.py").write_text(
        "import sys\nname = sys.argv[1]\nrows = open(name).readlines()\nout = open(name, 'w')\nout.writelines(rows[:10]); out.flush()\n"
        "if 'failed' in name: sys.exit('the database went away')\ninput()\n")
    given(at_ana.type(f"python3 {demo.plain}/export.py failed.csv")[0] == 1, "the export did not fail")
    also_at_ana.keys(f"python3 {demo.plain}/export.py running.csv\n")
    given(until(lambda: (s := ana.status())["held"] == 1 and s["open"] == 1), "one file should be held, and one open")
    time.sleep(3)
    given(cy.files() == good, "the halves left before any button was pressed")
    if not CONTROL:
        desktop.press("Keep")  # A fix may take the button away.
    time.sleep(3)
    demo.settle()
    halves = {name: len(text.splitlines()) for name, text in cy.files().items() if text != good.get(name)}
    states = [cy.vouch("status", cy / name).stdout.split()[-1] for name in halves]
    expect(not halves, f"after Keep, a third device has Ana's halves in place of Ben's 2,000 rows: {halves} rows, state {states}; Ben is told {ben.says()}")
    return "Ben's saves stand, and no half left"


play_on_demo(test, devices=3)
