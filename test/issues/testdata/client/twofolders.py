"""More folders, and a program that stays running."""
import subprocess
import sys

from harness import given, until


def folders(demo, *names):
    for name in names:
        demo.admin("folder", "create", name)
        for device in demo.devices:
            demo.admin("member", "add", name, device.name)
    given(until(lambda: all((d.mount / n).is_dir() for d in demo.devices for n in names), 60), "a folder did not appear")


def program(demo, cwd):
    """Returns a function that runs a line of Python in one lasting process."""
    code = "import os,sys,shutil,socket\nfrom pathlib import Path as P\nfor line in sys.stdin: exec(eval(line)); print('ok',flush=True)"
    child = demo.start(sys.executable, "-Sc", code, cwd=cwd, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(line):
        print(repr(line), file=child.stdin, flush=True)
        given(child.stdout.readline() == "ok\n", f"{line} failed: {demo.output()[-300:]}")
    return do
