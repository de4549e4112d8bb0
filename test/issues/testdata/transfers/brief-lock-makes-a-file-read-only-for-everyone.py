#!/usr/bin/env python3
"""A program opens a file while a colleague has its lock, and saves after the lock has ended. The mode that only showed the lock syncs, for good.

CONTROL=1 ends the lock before the program starts.
"""
import subprocess

from harness import CONTROL, expect, given, join, play_on_network


def test(rig):
    rig.admin("folder", "create", "film")
    ana, ben = join(rig, "ana", "film"), join(rig, "ben", "film")
    ana.sh("umask 022; echo old > film/scene.ma")
    rig.settle()
    ana.vouch("lock", "film/scene.ma")
    if CONTROL:
        ana.vouch("unlock", "film/scene.ma")
    rig.settle()
    editor = rig.world.start("perl", "-pi", "-e", r'print STDERR "\n"; <STDIN>; s/old/new/', ben / "film/scene.ma", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    editor.stderr.readline()
    ana.vouch("unlock", "film/scene.ma")
    rig.settle()
    editor.communicate(b"\n")
    rig.settle()
    given(ana.sh("cat film/scene.ma").stdout == "new\n" and not ana.answer("locks"), "the save did not arrive, or the lock stands")
    mode = (ana / "film/scene.ma").stat().st_mode & 0o777
    expect(mode == 0o644, f"nobody has a lock or ran chmod, and the file's mode on ana is {mode:o}")
    return "the file kept its mode"


play_on_network(test)
