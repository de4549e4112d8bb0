#!/usr/bin/env python3
"""Vim, with undofile, has an ignored file open, and a script has read it in order to rewrite it through out.tmp. A search reads 2,000 other ignored files.
Then both save. No server may get its text. CONTROL=1: no search.
"""
import subprocess

from harness import CONTROL, expect, given, need, play_on_demo


def test(demo, a, b):
    need("vim")
    a.sh("printf 'db.cfg\\nnode_modules/\\n' > .vouchignore")
    demo.settle()
    a.sh("mkdir by-vim by-script; echo password=hunter2 | tee by-vim/db.cfg by-script/db.cfg")
    a.sh("mkdir node_modules; for i in $(seq 2000); do echo $i > node_modules/$i.js; done")
    demo.settle()
    steps = "set undofile", "s/hunter2/changed/", "call writefile([''], '/dev/stdout')", "call readfile('/dev/stdin', '', 1)", "wq"
    vim = ["vim", "-es", "-u", "NONE"] + [word for step in steps for word in ("-c", step)] + ["db.cfg"]
    script = ["bash", "-ec", 'text=$(cat db.cfg); echo; read _; echo "$text" > out.tmp; sleep 1; mv out.tmp db.cfg']
    programs = [demo.start(*argv, cwd=a / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for name, argv in (("by-vim", vim), ("by-script", script))]
    for program in programs:
        program.stdout.readline()
    if not CONTROL:
        a.sh("grep -r absent node_modules || true")
    for program in programs:
        program.communicate(b"\n")
        given(program.returncode == 0, f"{program.args[0]} failed")
    demo.settle()
    leaked = sorted({path for path, data in b.revisions() if b"hunter2" in data})
    expect(not leaked, f"a colleague reads the password in {leaked}; its owner is told {a.says()}")
    return "it stayed"


play_on_demo(test)
