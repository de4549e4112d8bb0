#!/usr/bin/env python3
"""During a pause Ana makes some directories, and moves them to an ignored place. CONTROL=1: she makes them there."""
import time

from harness import CONTROL, play, put, say, settle, small


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(f"{ana.shared}/.vouchignore", "private/\n"), settle(ana), ana.vouch("pause")
    ana.dash("cd shared; mkdir -p private/layoffs/dismiss-ben" if CONTROL else "cd shared; mkdir -p private layoffs/dismiss-ben; echo text > layoffs/dismiss-ben/letter; sleep 3; mv layoffs private/")
    time.sleep(3), ana.vouch("resume"), settle(ana, ben)
    log = ben.vouch("log", ben.shared, check=False).stdout + ben.vouch("log", f"{ben.shared}/layoffs", check=False).stdout
    ben.vouch("restore", f"{ben.shared}/layoffs", check=False)
    say(log, ben.tree())
    leaked = "dismiss-ben" in log + str(ben.tree())
    return not leaked, "Ben can get the name layoffs/dismiss-ben from history" if leaked else "no name left"


play(story)
