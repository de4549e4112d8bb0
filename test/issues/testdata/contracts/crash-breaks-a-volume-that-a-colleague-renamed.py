#!/usr/bin/env python3
"""A container has one file of the folder as a volume. A colleague renames the file. Then the client is killed, and started again.

docs/farm.md: volumes go on. CONTROL=1: the colleague does nothing.
"""
import signal

from boxes import Box, hand_over
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, node, colleague):
    node.sh("echo scene > scene.txt")
    demo.settle()
    box = Box(demo, "--bind", node / "scene.txt", "/scene.txt")
    given(box.sh("cat /scene.txt") == (0, "scene"), "the volume does not work")
    colleague.sh("true" if CONTROL else "mv scene.txt final.txt")
    demo.settle()
    hand_over(node, signal.SIGKILL)
    expect(until(lambda: box.sh("cat /scene.txt") == (0, "scene"), 10), f"10 s later the container still gets: {box.sh('cat /scene.txt')}")
    return "the volume went on"


play_on_demo(test)
