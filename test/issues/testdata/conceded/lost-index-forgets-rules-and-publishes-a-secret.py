#!/usr/bin/env python3
"""Ben deletes the rules by mistake (HOW=move: he moves a directory out of their reach). docs/using.md: new files that they
match stay. Ana loses her index, and then saves one. CONTROL=1: her client only restarts."""
import os
import shutil
import time

from harness import CONTROL, play, put, say, settle, small, words

HOW = os.environ.get("HOW")


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/app/.vouchignore", "*.key\n"), put(f"{ana.shared}/app/deploy/readme", "text"), settle(ana)
    put(f"{ana.shared}/app/deploy/old.key", "SECRET 1"), settle(ana, ben)
    ben.dash("mv shared/app/deploy shared/" if HOW == "move" else "rm shared/app/.vouchignore")
    settle(ben, ana), ana.stop()
    CONTROL or shutil.rmtree(f"{ana.state}/index")
    settle(ana.start()), time.sleep(6)
    put(str(ana.shared) + ("" if HOW == "move" else "/app") + "/deploy/new.key", "SECRET 2")
    settle(ana, ben)
    say(ana.tree(), words(ana))
    leaked = [k for k, v in ben.tree().items() if "SECRET" in v]
    return not leaked, f"{leaked} reached Ben" if leaked else "the keys stayed"


play(story)
