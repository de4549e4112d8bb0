#!/usr/bin/env python3
"""A container has one file of the folder as a volume, and appends to it. That save syncs. Then the client is restarted by SIGHUP.

docs/farm.md: volumes go on. CONTROL=1 leaves the restart out.
"""
import time

from boxes import Box, hand_over
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, node, colleague):
    node.sh("echo scene > scene.txt")
    demo.settle()
    box = Box(demo, "--bind", node / "scene.txt", "/scene.txt")
    given(box.sh("echo more >> /scene.txt")[0] == 0, "the volume does not work")
    time.sleep(1)
    demo.settle()
    CONTROL or hand_over(node)
    expect(until(lambda: box.sh("cat /scene.txt") == (0, "scene\nmore"), 10), f"10 s later the container still gets: {box.sh('cat /scene.txt')}")
    return "the volume went on"


play_on_demo(test)
