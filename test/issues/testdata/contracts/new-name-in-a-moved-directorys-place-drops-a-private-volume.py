#!/usr/bin/env python3
"""A container has a directory as a volume, and a private one mounted within it. A colleague moves the directory, and makes a new one, or a link, under its old name.
Or an administrator renames the folder and gives its name to a new one, while the device is away. No program on the host looks at anything.

The private volume must stay mounted, or what the job writes there is shared. CONTROL=1: nothing takes the old name.
"""
from boxes import Box
from harness import CONTROL, expect, play_on_demo


def test(demo, node, colleague):
    private = demo.plain / "private"
    private.mkdir()
    leaked = []

    def attempt(name, change, is_away, ends_in="shared"):
        node.sh(f"mkdir -p {name}/keys")
        demo.settle()
        box = Box(demo, "--bind", node / name, "/job", "--bind", private, "/job/keys")
        if is_away:
            node.pause()
        change(name)
        colleague.wait()
        node.resume()
        demo.settle()
        box.sh(f"echo text > /job/keys/{name}.txt")
        demo.settle()
        if any(path.endswith(f"/{name}.txt") for path in colleague.files("../" + ends_in)):
            leaked.append(name)

    def rename(_):
        demo.admin("folder", "rename", "shared", "last-year")
        if not CONTROL:
            demo.admin("folder", "create", "shared")
            demo.admin("member", "add", "shared", node.name, colleague.name)

    for is_away in False, True:
        for way, line in ("mkdir", "mkdir @"), ("link", "ln -s @.old @"):
            attempt(way + "-away" * is_away, lambda name: colleague.sh(f"mv @ @.old; {'' if CONTROL else line}".replace("@", name)), is_away)
    attempt("folder-away", rename, True, "last-year")
    expect(not leaked, f"what the job wrote to its private volume reached a colleague after: {leaked}")
    return "the private volume stayed"


play_on_demo(test)
