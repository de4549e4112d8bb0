#!/usr/bin/env python3
"""The client is killed while a save awaits its program's fate, and the next client sends it though the program failed.

CONTROL=1: the program fails all the same, but the client is not killed. So the half must be kept back.
"""
import os
import signal
import socket
import struct
import time

from harness import CONTROL, given, until
from routes import main, route


def crashing(s, command):
    s.env["KILL"] = "" if CONTROL else str(s.a.pid)
    s.A(command, check=False)
    if not CONTROL:
        s.restart(signal.SIGKILL)
    s.rest()


def over_a_good_file(s, command):
    s.share("cp $OLD f")
    before = s.read("f")
    crashing(s, command)
    return s.half("f", before, healthy=False)


route("Python's mmap, between two windows")(lambda s: over_a_good_file(s, """python3 -c 'import mmap, os, time
f = open("f", "r+b"); m = mmap.mmap(f.fileno(), 16384); m[:] = m[:].upper(); m.flush(); m.close(); time.sleep(.05)
if os.environ["KILL"]: os.kill(int(os.environ["KILL"]), 9); time.sleep(.2)
os.kill(os.getpid(), 9)'"""))
route("{ dd conv=fsync; ...; } >f")(lambda s: over_a_good_file(s, """bash -c '{ dd if=$NEW bs=20k count=1 conv=fsync status=none; kill -9 $KILL $$; } >f'"""))


@route("dd conv=fsync loses its input, new file", needs=["strace"])
def _(s):
    """strace only delays dd's exit, so that the kill comes between its close and the verdict."""
    listener = socket.create_server(("127.0.0.1", 0))
    source = socket.create_connection(listener.getsockname())
    sender, _ = listener.accept()
    dd = s.demo.start("strace", "-o", s.out / "trace", "-e", "trace=write,exit_group", "-e", "inject=exit_group:delay_enter=1000000",
                      "dd", "of=f", "bs=64k", "conv=fsync", cwd=s.a.shared, stdin=source)
    traced = lambda words: (s.out / "trace").exists() and words in (s.out / "trace").read_text()
    sender.sendall(b"the first half\n" * 1000)
    given(until(lambda: traced("= 15000")), "dd wrote nothing")
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)), sender.close()
    end = time.monotonic() + 10
    while not traced("records in") and time.monotonic() < end:
        pass
    if not CONTROL:
        os.kill(s.a.pid, signal.SIGKILL)
    given(dd.wait(20) == 1, "dd did not fail")
    if not CONTROL:
        s.restart(signal.SIGKILL)
    s.rest()
    return s.half("f", None, healthy=False)


@route("a failing tool deletes its new stump; then vouch restore")
def _(s):
    crashing(s, """python3 -c 'import os, time
with open("f", "w") as f: f.write("the first half\\n" * 1000)
os.unlink("f"); end = time.monotonic() + .1
os.fsync(os.open(".", os.O_RDONLY))
while time.monotonic() < end: pass
if os.environ["KILL"]: os.kill(int(os.environ["KILL"]), 9)
os._exit(1)'""")
    s.B("$VOUCH restore f", check=False), s.sync()
    return s.half("f", None, healthy=False)


main("a failed program's stump reached the colleague with no mark, because the client was killed")
