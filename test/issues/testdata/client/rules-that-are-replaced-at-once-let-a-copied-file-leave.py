#!/usr/bin/env python3
"""A project is copied in with its rules, which are then overwritten at once. What the first rules ignored must stay, as it does after any change of rules.
CONTROL=1: the rules are overwritten later.
"""
import shutil
import tempfile
import time

from harness import CONTROL, expect, play_on_demo


def test(demo, a, b):
    source = tempfile.mkdtemp()
    a.sh(f"cd {source}; mkdir project; cd project; for i in $(seq 8); do echo private $i >notes$i.cfg; done; echo '*.cfg' >.vouchignore; echo text >readme")
    overwrite = "echo '*.bin' >$d/.vouchignore"
    for i in range(40):
        a.sh(f"d=project{i}; cp -a {source}/project $d; {'sleep 0.5' if CONTROL else 'true'}; {overwrite}")
    shutil.rmtree(source)
    time.sleep(3)
    demo.settle()
    leaked = [name for name in b.files() if name.endswith(".cfg")]
    expect(not leaked, f"the colleague has {len(leaked)} files that the first rules ignored")
    return "they stayed"


play_on_demo(test)
