#!/usr/bin/env python3
"""`folder delete` frees a name, and a new folder takes it. /metrics of the leading metadata server then answers 500 to a scraper on
its machine, for as long as the old folder is kept (90 days). vouch_problems is only there, so no alarm of alerts.yml can fire.
"""
import time
import urllib.error
import urllib.request

from harness import CONTROL, expect, given, play_on_demo, sh, until

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def scrape(demo):
    text, failures = "", []
    for server in demo.layout["servers"]:
        try:
            text += HTTP.open(server["ready"].replace("/ready", "/metrics"), timeout=10).read().decode()
        except urllib.error.HTTPError as error:
            failures.append(f"{server['name']} answers {error.code}: {' '.join(error.read().decode().split())[:260]}")
    return text, failures


def test(demo, ana):
    ana.sh("head -c 100000 /dev/urandom > old")
    demo.settle()
    given(until(lambda: "vouch_problems{" in scrape(demo)[0], 30), "there was no vouch_problems to begin with")
    name = "second" if CONTROL else "shared"
    demo.admin("folder", "delete", "shared", "--yes")
    demo.admin("folder", "create", name)
    demo.admin("member", "add", name, ana.name)
    given(until(lambda: (ana.mount / name).is_dir() and not (ana.mount / name / "old").exists()), "the new folder did not show")
    sh("head -c 200000 /dev/urandom > new", ana.mount / name)
    ana.vouch("wait", check=False)
    time.sleep(15)
    text, failures = scrape(demo)
    expect(not failures and "vouch_problems{" in text, f"vouch_problems is on {'some' if 'vouch_problems{' in text else 'no'} server; {failures}")
    return "every server gives its metrics"


play_on_demo(test, devices=1)
