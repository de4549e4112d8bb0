#!/usr/bin/env python3
"""Ben deletes the rules by mistake (HOW=move: he moves a directory out of their reach). docs/using.md: new files that they
match stay. Ana loses her index, and then saves one. CONTROL=1: her client only restarts."""
from scenes import *


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(ana.shared + "/app/.vouchignore", "*.key\n"), put(ana.shared + "/app/deploy/readme", "text"), settle(ana)
    put(ana.shared + "/app/deploy/old.key", "SECRET 1"), settle(ana, ben)
    ben.sh("mv shared/app/deploy shared/" if HOW == "move" else "rm shared/app/.vouchignore")
    settle(ben, ana), ana.stop()
    CONTROL or shutil.rmtree(ana.state + "/index")
    settle(ana.start()), time.sleep(6)
    put(ana.shared + ("" if HOW == "move" else "/app") + "/deploy/new.key", "SECRET 2")
    settle(ana, ben)
    say(ana.tree(), words(ana))
    leaked = [k for k, v in ben.tree().items() if "SECRET" in v]
    return not leaked, f"{leaked} reached Ben" if leaked else "the keys stayed"


main(story)
