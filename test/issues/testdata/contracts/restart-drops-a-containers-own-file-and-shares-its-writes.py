#!/usr/bin/env python3
"""A container has the folder as a volume, and a file of its own over one of the folder's (-v film:/film -v node.conf:/film/render.conf).

The client is restarted as `systemctl restart` does it (or, with HOW=edit, a colleague saves the covered file). The kernel then unmounts
the container's file. The job reads the studio's in its place, with no error, and its next write replaces that for everyone.
"""
import os
import time

from boxes import Box, hand_over
from harness import CONTROL, expect, given, play_on_demo


def test(demo, node, colleague):
    colleague.sh("echo 'the studio settings' > render.conf")
    demo.settle()
    own = demo.plain / "node.conf"
    own.write_text("password = one\n")
    box = Box(demo, "--bind", node.shared, "/film", "--bind", own, "/film/render.conf")
    given(box.sh("cat /film/render.conf") == (0, "password = one"), "the volume does not work")
    if os.environ.get("HOW") == "edit" and not CONTROL:
        colleague.sh("echo more >> render.conf")
    elif not CONTROL:
        hand_over(node)
    demo.settle()
    time.sleep(1.5)
    read = box.sh("cat /film/render.conf")
    box.sh("echo 'password = two' > /film/render.conf")
    demo.settle()
    theirs = colleague.files()
    expect(read == (0, "password = one") and not any(b"password" in text for text in theirs.values()),
           f"the job read {read[1]!r} from its own file, and after its write the colleague has {theirs}; its own file has {own.read_text()!r}")
    return "the container kept its own file"


play_on_demo(test)
