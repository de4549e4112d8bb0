#!/usr/bin/env python3
"""A container has the folder as a volume, and a private directory mounted within it (-v film:/film -v private:/film/keys).

The client crashes, and is started again. In between the job looks at its private directory, whose name the kernel is due to ask about
(it is an hour after the last use, or as here after an earlier restart). The mount's keeper answers ENOTCONN, which the kernel takes
to mean that the name is gone, so it unmounts the private volume. What the job goes on writing there reaches every member.
CONTROL=1 has the same crash, without the look.
"""
import os
import signal

from boxes import Box, hand_over
from harness import CONTROL, expect, given, play_on_demo


def test(demo, node, colleague):
    node.sh("mkdir keys; echo scene > scene.txt")
    demo.settle()
    private = demo.plain / "private"
    private.mkdir()
    box = Box(demo, "--bind", node.shared, "/film", "--bind", private, "/film/keys")
    given(box.sh("echo first > /film/keys/first")[0] == 0 and (private / "first").exists(), "the private volume does not work")
    hand_over(node)
    demo.settle()
    hand_over(node, signal.SIGKILL, meanwhile=lambda: CONTROL or box.sh("cat /film/keys/first"))
    demo.settle()
    code, said = box.sh("echo licence-key-4711 > /film/keys/session")
    demo.settle()
    leaked = [path for path, text in colleague.files().items() if b"licence-key" in text]
    expect(not leaked, f"the job wrote to its private volume, and the colleague has it as {leaked}; the volume has only {os.listdir(private)}; status says {node.says()}")
    return f"what the job wrote stayed private (exit {code} {said})"


play_on_demo(test)
