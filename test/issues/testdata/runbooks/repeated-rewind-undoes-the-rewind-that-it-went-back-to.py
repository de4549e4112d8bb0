#!/usr/bin/env python3
"""A file is spoilt, and an administrator rewinds that. It is spoilt again, and they rewind to the time that the console's history shows for the
good revision. A restore dates the first rewind by its order, a little later than that, so the second undoes it: the spoilt file is current.
HOW=drop adds a later drop-history, which makes the loss final. CONTROL=1: the second rewind is to half a second later."""
import datetime
import html
import os
import re
import time
import urllib.parse

from harness import CONTROL, Cluster, Console, given, moment, play, put, say, settle


def story(w):
    c = Cluster(w, "c", metas=3, shards=1).start()
    c.must("folder", "create", "shared")
    console, ana, sick = Console(c), c.device("ana"), c.device("sick")
    put(f"{ana.shared}/scene.txt", "good"), settle(ana, sick)
    healthy = moment()
    sick.dash("cat shared/scene.txt && echo spoilt > shared/scene.txt"), settle(sick, ana)
    c.back_up()
    given(console.rewind("shared", healthy), "no first rewind")
    page = console.web.open(console.url + "/history?folder=shared&path=scene.txt").read().decode()
    shown = max(re.findall(r"\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d\.\d+", urllib.parse.unquote(html.unescape(page))), key=lambda t: t.replace("T", " "))
    say("the console dates the good revision", shown)
    time.sleep(1), settle(sick)
    sick.dash("cat shared/scene.txt && echo spoilt again > shared/scene.txt"), settle(sick, ana)
    given(console.rewind("shared", datetime.datetime.fromisoformat(shown + "+00:00").timestamp() + (0.5 if CONTROL else 0)), "no second rewind")
    if os.environ.get("HOW") == "drop":
        c.must("folder", "drop-history", "shared", "--yes")
    settle(ana, sick)
    want = ana.tree()
    given(want == {"scene.txt": "good"}, f"the second rewind gave {want}")
    time.sleep(1)
    new = c.successor().load().open()
    settle(ana, sick)
    got = new.device("ben").tree()
    say("ana:", ana.tree(), "quarantine:", len(ana.quarantine()), "revisions:", len(ana.history("shared/scene.txt")))
    return got == want, f"the lost cluster had {want}, and the restored one has {got}"


play(story)
