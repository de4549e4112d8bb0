#!/usr/bin/env python3
"""A list that Excel or Notepad saved begins with a byte order mark: `xargs -L1 vouch admin group add < groups.txt`.

It exits 0, but the first line makes a second group, "\\ufefflighting", and its people do not get the real one's folders. `folder create` does the same.
"""
import json

from harness import CONTROL, VOUCH, expect, play_on_demo, run


def test(demo, _):
    mark = "" if CONTROL else "\ufeff"
    demo.admin("user", "add", "ana", "ben")
    demo.admin("group", "add", "lighting", "ana")
    said = run("xargs", "-L1", VOUCH, "admin", "--admin", demo.layout["admin"], "group", "add", input=f"{mark}lighting ben\n", check=False)
    demo.admin("folder", "create", f"{mark}shared", check=False)
    names = [row["name"] for kind in ("group", "folder") for row in json.loads(demo.admin(kind, "list", "--json").stdout)]
    expect(sorted(names) == ["lighting", "shared"], f"group add exited {said.returncode}, and the groups and folders are {ascii(names)}")
    return "the mark was dropped or refused"


play_on_demo(test, devices=1)
