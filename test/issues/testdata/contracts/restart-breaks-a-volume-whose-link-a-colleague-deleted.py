#!/usr/bin/env python3
"""A container has one file of the folder as a volume. The file gets a second name, which a colleague deletes. Then the client is restarted by SIGHUP.

docs/farm.md: volumes go on. CONTROL=1: the second name is a copy.
"""
from boxes import Box, hand_over
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, node, colleague):
    node.sh("echo scene > scene.txt")
    demo.settle()
    box = Box(demo, "--bind", node / "scene.txt", "/scene.txt")
    given(box.sh("cat /scene.txt") == (0, "scene"), "the volume does not work")
    node.sh(f"{'cp' if CONTROL else 'ln'} scene.txt snapshot.txt")
    demo.settle()
    colleague.sh("rm snapshot.txt")
    demo.settle()
    hand_over(node)
    expect(until(lambda: box.sh("cat /scene.txt") == (0, "scene"), 10), f"10 s later the container still gets: {box.sh('cat /scene.txt')}")
    return "the volume went on"


play_on_demo(test)
