#!/usr/bin/env python3
"""A container has one file of the folder as a volume (-v film/scene.txt:/scene.txt). Once a colleague has appended to it, it gives ESTALE for good.

CONTROL=1 leaves that out.
"""
from boxes import Box
from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, node, colleague):
    node.sh("echo scene > scene.txt")
    demo.settle()
    box = Box(demo, "--bind", node / "scene.txt", "/scene.txt")
    given(box.sh("cat /scene.txt") == (0, "scene"), "the volume does not work")
    if not CONTROL:
        colleague.sh("echo more >> scene.txt")
    demo.settle()
    latest = colleague.files()["scene.txt"].decode().strip()
    expect(until(lambda: box.sh("cat /scene.txt") == (0, latest), 10), f"10 s later the container still gets: {box.sh('cat /scene.txt')}")
    return "the volume went on"


play_on_demo(test)
