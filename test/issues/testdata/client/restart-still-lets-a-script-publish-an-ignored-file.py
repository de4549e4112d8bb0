#!/usr/bin/env python3
"""Scripts have read an ignored file, and will write its text to out.tmp. One's reader was a command that has ended, one has since edited the file
with sed -i, and one has deleted it. The client restarts before they write. No server may get the text. CONTROL=1: no restart.
"""
import signal
import subprocess

from harness import CONTROL, expect, given, play_on_demo

SCRIPTS = {
    "ended": ("sed s/pass/PASS/ db.cfg >$SPARE", "cp $SPARE out.tmp"),
    "edited": ("text=$(cat db.cfg); sed -i s/pass/PASS/ db.cfg", "echo $text >out.tmp"),
    "deleted": ("text=$(cat db.cfg); rm db.cfg", "echo $text >out.tmp"),
}


def test(demo, a, b):
    a.sh("echo db.cfg >.vouchignore")
    demo.settle()
    a.sh(f"for d in {' '.join(SCRIPTS)}; do mkdir $d; echo password=hunter2 >$d/db.cfg; done")
    demo.settle()
    scripts = [demo.start("bash", "-ec", f"SPARE={demo.plain / name}; {before}; echo; read _; {after}; sleep 1; mv out.tmp db.cfg; true",
                          cwd=a / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for name, (before, after) in SCRIPTS.items()]
    for script in scripts:
        script.stdout.readline()
    demo.settle()
    if not CONTROL:
        a.restart(signal.SIGHUP)
    for script in scripts:
        script.communicate(b"\n")
        given(script.returncode == 0, "a script failed")
    demo.settle()
    leaked = sorted({path for path, data in b.revisions() if b"hunter2" in data})
    expect(not leaked, f"a colleague reads the password in {leaked}; its owner is told {[s[:90] for s in a.says()]}")
    return "it stayed"


play_on_demo(test)
