#!/usr/bin/env python3
"""`activity --since DAY --until DAY` lists nothing and exits 0, though the person deleted a file that day.

For `member add --until`, a date "lasts to its end". It would be right to read it so here, or to refuse it.
"""
import time

from harness import CONTROL, expect, given, play_on_demo


def test(demo, ana):
    demo.admin("user", "add", "ana")
    demo.admin("user", "assign", "ana", ana.name)
    day = time.strftime("%Y-%m-%d")
    for step in "echo text > contract.txt", "rm contract.txt":
        ana.sh(step)
        demo.settle()
    given(day == time.strftime("%Y-%m-%d"), "midnight passed")
    said = demo.admin("activity", "--since", day, "--until", f"{day} 23:59:59" if CONTROL else day, check=False)
    expect(said.returncode != 0 or said.stderr or "contract.txt" in said.stdout, f"--since {day} --until {day} exits 0 with only {said.stdout.split()}")
    return "the day's deeds are listed, or the command says why not"


play_on_demo(test, devices=1)
