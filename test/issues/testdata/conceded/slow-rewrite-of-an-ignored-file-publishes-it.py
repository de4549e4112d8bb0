#!/usr/bin/env python3
"""A script rewrites .env through the name `out`, and checks the result for 5 s before it renames. CONTROL=1: no pause."""
from harness import CONTROL, holding, play, put, say, settle, small, words


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/.vouchignore", ".env\n"), settle(ana)
    put(f"{ana.shared}/.env", "MODE=test\nKEY=SECRET\n"), settle(ana)
    ana.dash(f"cd shared; sed s/test/live/ .env >out; sleep {0 if CONTROL else 5}; mv out .env")
    settle(ana, ben)
    ben.vouch("restore", f"{ben.shared}/out", check=False)
    leaked = holding(ben.shared, "SECRET")
    say(words(ana))
    return not leaked, "Ben restored `out` from history, and read the key" if leaked else "the key stayed"


play(story)
