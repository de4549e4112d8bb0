#!/usr/bin/env python3
"""A program holds a `flock`, and a second on the same device must be refused. CONTROL=1: the colleague does not save, and the client is not killed."""
import os
import signal
import time

from harness import CONTROL, given, run
from routes import RIGHT, SILENT, main, route


def second(s, device=None):
    return (RIGHT, "the second was refused") if s.A("flock -n f true", False, device) else (SILENT, "a second program got the lock")


def holding(s, command):
    s.share("echo first >f"), s.start(command), time.sleep(1.5)
    given(second(s)[0] == RIGHT, "the lock was not taken")


for name, command in ("its taker holds it", "set +m; flock f sleep 99"), ("a child has inherited it", "set +m; flock f sh -c 'sleep 99 &'"), ("a shell holds it on a descriptor", "set +m; exec 9<f; flock 9; sleep 99"):
    @route(name + ", the client restarts, and a colleague saves")
    def _(s, command=command):
        holding(s, command), s.restart(), s.theirs()
        return second(s)


@route("its taker holds it, the client is restarted by SIGHUP, and a colleague saves")
def _(s):
    holding(s, "set +m; flock f sleep 99"), s.restart(signal.SIGHUP), s.theirs()
    return second(s)


@route("a child has inherited it, the client is killed, and a colleague's new text is read")
def _(s):
    holding(s, "set +m; flock f sh -c 'sleep 99 &'"), s.restart(signal.SIGKILL), s.theirs("cat f >/dev/null; cp $NEW f"), s.read("f", s.a)
    return second(s)


@route("a hidden holder, and the client is killed with its guard; then the holder opens another file")
def _(s):
    s.unprivileged("-sys_ptrace")
    os.mkfifo(s.out / "go")
    holding(s, "set +m; exec 7<>$OUT/go 9<f; flock 9; read -u 7; exec 8</dev/null; read -u 7")
    if not CONTROL:
        for guard in run("ps", "-o", "pid=", "--ppid", s.a.pid).stdout.split():
            os.kill(int(guard), signal.SIGKILL)
        s.stop(signal.SIGKILL), s.begin(*s.wrapper), s.sync()
    given(second(s)[0] == RIGHT, "the lock ended at once")
    (s.out / "go").write_text("open another file\n"), time.sleep(1)
    return second(s)


@route("the second is on another device", counts=False)
def _(s):
    holding(s, "set +m; flock f sleep 99")
    return second(s, s.a if CONTROL else s.b)


@route("inotify, and a colleague saves", counts=False)
def _(s):
    s.share("echo first >f")
    watcher = s.editor()
    watcher("import ctypes, select; c = ctypes.CDLL(None); i = c.inotify_init(); c.inotify_add_watch(i, D.encode(), 0x3ce)")
    (s.A if CONTROL else s.B)("echo more >>f; echo new >g"), s.rest()
    return (RIGHT, "it heard") if watcher("answer = len(select.select([i], [], [], 0)[0])") == "1" else (SILENT, "it heard nothing")


main("two programs on one device hold the same lock")
