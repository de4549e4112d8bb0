#!/usr/bin/env python3
"""In the console "a reload or double submit repeats nothing".

An administrator makes a farm token on a group's page, and the browser sends that form twice. CONTROL=1: once.
"""
import html
import re

from harness import CONTROL, Browser, Cluster, Site, given, play


def story(world):
    c = Cluster(world, "c", metas=1, shards=1).start()
    c.must("group", "add", "farm")
    console, browser = Site(c, "console"), Browser()
    given(browser.go(console.url + "/login", {"password": open(f"{c.admin_dir}/console-password").read().strip()})[0] == 200, "cannot log in")
    form = re.search(r'<form[^>]*action="/farm".*?</form>', browser.go(console.url + "/group?name=farm")[1], re.S)
    given(form, "the group's page has no form for a token")
    fields = {}
    for tag in re.findall(r"<input[^>]*>", form[0]):
        name, value = re.search(r'name="([^"]*)"', tag), re.search(r'value="([^"]*)"', tag)
        if name:
            fields[name[1]] = html.unescape(value[1]) if value else "7d"
    answers = [browser.go(console.url + "/farm", fields)[0] for _ in range(1 if CONTROL else 2)]
    given(answers[0] == 200, f"the form was answered {answers}")
    live = [t for t in c.rows("token", "list") if not t.get("revoked")]
    return len(live) == 1, f"one form made {len(live)} live farm tokens"


play(story)
