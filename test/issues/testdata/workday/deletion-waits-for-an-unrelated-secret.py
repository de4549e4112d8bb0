#!/usr/bin/env python3
"""A deletion never reaches colleagues, since a private `.env` in another folder once had the same bytes. `status` says that it waits for that to be sent.

Ana sets a project up with `cp .env.example .env` and fills in her keys. She then deletes an old project in another folder, which has the same template.
CONTROL=1 has her write `.env` from nothing.
"""
from harness import CONTROL, expect, given, play_on_demo, until
from studio import Terminal


def test(demo, ana, ben):
    demo.admin("folder", "create", "tools")
    demo.admin("member", "add", "tools", ana.name, ben.name)
    given(until(lambda: (ana.mount / "tools").is_dir() and (ben.mount / "tools").is_dir()), "the second folder did not come")
    Terminal(demo, ben.mount)("mkdir shared/old; echo code > shared/old/main.py; echo API_KEY= | tee shared/old/.env.example > tools/.env.example")
    demo.settle()
    at_ana = Terminal(demo, ana.mount)
    at_ana("echo API_KEY=mine > tools/.env" if CONTROL else "cp tools/.env.example tools/.env; sleep 1; echo API_KEY=mine > tools/.env")
    demo.settle()
    at_ana("rm -r shared/old")
    demo.settle()
    expect(until(lambda: not (ben / "old").exists(), 20), f"20 s after wait exited 0, Ben still has {sorted(ben.files())}; Ana is told {ana.says()}")
    return "the deletion arrived"


play_on_demo(test)
