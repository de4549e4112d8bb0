#!/usr/bin/env python3
"""A script lists a folder while a colleague has a file locked. After the unlock it lists it again, and makes the file read-only.
The chmod succeeds, so it must take effect. CONTROL=1: the script does not list it under the lock.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo, until


def test(demo, a, b):
    a.sh("echo cut > final")
    demo.settle()
    b.vouch("lock", b / "final")
    given(until(lambda: not (a / "final").stat().st_mode & 0o200), "the lock did not show")
    look = "true" if CONTROL else "ls -l >/dev/null"
    script = demo.start("bash", "-ec", f"{look}; echo; read x; ls -l >/dev/null; chmod 444 final; true", cwd=a.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    b.vouch("unlock", b / "final")
    given(until(lambda: (a / "final").stat().st_mode & 0o200), "the lock did not go")
    time.sleep(3)
    script.communicate(b"\n")
    given(script.returncode == 0, "chmod failed")
    demo.settle()
    modes = [oct((d / "final").stat().st_mode & 0o777) for d in (a, b)]
    expect(modes == ["0o444"] * 2, f"chmod 444 succeeded, and the file has {modes}; status says {a.says()}")
    return "it is read-only"


play_on_demo(test)
