#!/usr/bin/env python3
"""A machine is set up as farms.md says: the client is root, with --allow-other and --owner. A program of that owner reads a file.
The client crashes, and its files in /dev/shm are lost. A colleague saves the file, and the program then saves its old text.

programs.md#stale: "If that is lost ... it is stale on colleagues' files until it reads them again", so there must be a conflict copy.
CONTROL=1 runs the same program as the client's own user.
"""
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from harness import CONTROL, SYSTEM_PYTHON, alive, expect, given, play_on_demo, until

EDITOR = """
import sys
text = open(sys.argv[1]).read()
print(flush=True); input()
with open(sys.argv[1], "w") as f:
    f.write(text + "the job's line\\n")
print(flush=True); input()
"""
USER = 0 if CONTROL else 54321


def restart(node, meanwhile):
    os.kill(node.pid, signal.SIGKILL)
    given(until(lambda: not alive(node.pid), 30), "the client did not stop")
    meanwhile()
    node.spawn(*node.argv[1:])
    given(until(lambda: node.vouch("status", check=False).returncode == 0 and os.path.isdir(node.shared), 40), "the client did not start")


def test(demo, node, colleague):
    given(os.geteuid() == 0, "it needs root")
    for directory in (demo.root, demo.root / "d", node.mount.parent):
        directory.chmod(0o711)
    settings = node.state / "device.toml"
    settings.write_text(settings.read_text() + '\nallow_other = true\nowner = "54321:54321"\n')
    node.restart()
    colleague.sh("echo first > shots.txt")
    demo.settle()
    editor = demo.start(SYSTEM_PYTHON, "-c", EDITOR, node / "shots.txt", user=USER, group=USER, extra_groups=[], cwd="/", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    given(editor.stdout.readline(), "the other user cannot read the mount: " + demo.output()[-200:])
    text = Path(f"/proc/{node.pid}/maps").read_text() + " ".join(os.path.realpath(fd) for fd in Path(f"/proc/{node.pid}/fd").iterdir())
    memory = set(re.findall(r"/dev/shm/vouch-v1-\d+-[0-9a-f]+", text))
    given(memory, "the client has nothing in /dev/shm")
    restart(node, lambda: [(Path(m).unlink(missing_ok=True), shutil.rmtree(m + ".views")) for m in memory])
    colleague.sh("echo \"the colleague's line\" >> shots.txt")
    demo.settle()
    editor.stdin.write(b"\n")
    given(editor.stdout.readline(), "the save failed: " + demo.output()[-200:])
    demo.settle()
    files = colleague.files()
    expect(any(b"colleague" in text for text in files.values()), f"the colleague's line is in no file: {files}; status says {colleague.says()}"[:500])
    return f"both saves stand: {sorted(files)}"


play_on_demo(test)
