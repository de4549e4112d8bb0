#!/usr/bin/env python3
"""A program is fed from another shell, and takes its sender's failure for the end. CONTROL=1: the sender finishes."""
import os

from harness import given, until
from routes import main, route


@route("a named pipe from another shell")
def _(s):
    def play(name):
        os.mkfifo(s.out / name)
        reader = s.start("cat $OUT/$F >$F")
        s.fail("dump >$OUT/$F"), reader.wait(20)
    return s.both(play)


@route("a socket", counts=False)
def _(s):
    def play(name):
        reader = s.start("""python3 -c 'import os, shutil, socket
f = os.path.abspath(os.environ["F"]); os.chdir(os.environ["OUT"]); l = socket.socket(socket.AF_UNIX); l.bind("s"); l.listen(); os.rename("s", os.environ["F"])
with open(f, "wb") as to: shutil.copyfileobj(l.accept()[0].makefile("rb"), to)'""")
        given(until((s.out / name).exists), "nothing listens")
        s.fail("""cd $OUT; python3 -c 'import os, socket; c = socket.socket(socket.AF_UNIX); c.connect(os.environ["F"]); os.dup2(c.fileno(), 1); os.execvp("dump", ["dump"])'""")
        reader.wait(20)
    return s.both(play)


main("a failed sender's half reached the colleague with no mark")
