#!/usr/bin/env python3
"""A file is copied to another folder and opened there. A colleague edits the copy, a line is appended here, and the
original is removed. The editor, which read neither change, then saves. CONTROL=1: the original is not removed.
"""
from harness import CONTROL, expect, play_on_demo
from twofolders import folders, program


def test(demo, a, b):
    folders(demo, "two")
    b.sh("echo draft > f")
    demo.settle()
    a.sh("cp f ../two/f")
    demo.settle()
    editor = program(demo, a.mount / "two")
    editor("text = P('f').read_text()")
    for device, step in (b, "sed -i s/draft/COLLEAGUE/ ../two/f"), (a, "echo more >> ../two/f"), (a, "true" if CONTROL else "rm f"):
        device.sh(step)
        demo.settle()
    editor("P('f').write_text('my ' + text)")
    demo.settle()
    files = b.files("../two")
    expect(any(b"COLLEAGUE" in v for v in files.values()), f"the colleague's edit is gone: {files}; status says {a.says() + b.says()}")
    return "the colleague's edit stands"


play_on_demo(test)
