#!/usr/bin/env python3
"""During a pause Ana makes some directories, and moves them to an ignored place. CONTROL=1: she makes them there."""
from scenes import *


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    put(ana.shared + "/.vouchignore", "private/\n"), settle(ana), do(ana, "pause")
    ana.sh("cd shared; mkdir -p private/layoffs/dismiss-ben" if CONTROL else "cd shared; mkdir -p private layoffs/dismiss-ben; echo text > layoffs/dismiss-ben/letter; sleep 3; mv layoffs private/")
    time.sleep(3), do(ana, "resume"), settle(ana, ben)
    log = ben.cmd("log", ben.shared).stdout + ben.cmd("log", ben.shared + "/layoffs").stdout
    ben.cmd("restore", ben.shared + "/layoffs")
    say(log, ben.tree())
    leaked = "dismiss-ben" in log + str(ben.tree())
    return not leaked, "Ben can get the name layoffs/dismiss-ben from history" if leaked else "no name left"


main(story)
