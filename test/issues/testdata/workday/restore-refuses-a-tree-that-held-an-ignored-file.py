#!/usr/bin/env python3
"""Ben deletes Ana's project. If one ignored file of hers was in it, her `vouch restore` says that it "is not deleted", and brings back nothing.

Her `vouch status` calls the directory `synced`, though no other device has it. CONTROL=1 has no ignored file.
"""
from harness import CONTROL, expect, given, play_on_demo


def test(demo, ana, ben):
    ana.sh("echo '*.o' > .vouchignore")
    demo.settle()
    ana.sh("mkdir -p game/src; echo code > game/src/main.c; echo words > game/README" + ("" if CONTROL else "; echo built > game/src/main.o"))
    demo.settle()
    before = ben.files("game")
    ben.sh("rm -r game")
    demo.settle()
    given(not (ana / "game/README").exists(), "the deletion did not arrive")
    state = ana.vouch("status", ana / "game", check=False).stdout.strip()
    done = ana.vouch("restore", ana / "game", check=False)
    demo.settle()
    expect(ben.files("game") == before, f"restore exited {done.returncode} with {done.stderr.splitlines()[:1]}, and {sorted(before)} are still gone; status said {state!r}")
    return "the tree came back"


play_on_demo(test)
