#!/usr/bin/env python3
"""Two farm tokens have leaked: `cat old.txt new.txt | vouch admin token revoke -`. It exits 0 and says nothing, having revoked only the first.

The second still enrols machines, which read the group's folders. It would be right to revoke both, or to refuse the input.
CONTROL=1 gives the two as arguments.
"""
from harness import CONTROL, VOUCH, expect, play_on_demo, run


def test(demo, ana):
    # A token's length varies, and decides whether the rest of the input is noticed.
    for attempt in range(1, 21):
        tokens = [demo.admin("token", "add", "--group", "farm").stdout for _ in range(2)]
        said = demo.admin("token", "revoke", *([t.strip() for t in tokens] if CONTROL else ["-"]), input="".join(tokens), check=False)
        if said.returncode == 0 and not said.stderr:
            enrolled = run(VOUCH, "enrol", "-", "--state", demo.plain / f"s{attempt}", "--mount", demo.plain / f"m{attempt}", input=tokens[1], check=False)
            expect(enrolled.returncode != 0, f"in try {attempt}, `token revoke -` exited 0 in silence, and the second token then enrolled a machine")
    return "no token outlasted a revocation that reported success"


play_on_demo(test, devices=1)
