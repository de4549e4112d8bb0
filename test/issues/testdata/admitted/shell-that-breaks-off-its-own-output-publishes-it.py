#!/usr/bin/env python3
"""A shell writes a file with its builtins, and is interrupted or fails. CONTROL=1: it gets to the end."""
import os
import pty
import time

from harness import CONTROL, given, until
from routes import RIGHT, main, route

# Half way, it says so and computes for 2 s.
LOOP = 'n=0; while read -r l; do echo "$l"; if ((++n == 1000)); then : >$OUT/$F.half; t=$((SECONDS + 3)); while ((SECONDS < t)); do :; done; fi; done <$NEW >$F'


def typed(s, line):
    def play(name):
        master, terminal = pty.openpty()
        s.demo.start("python3", "-c", "import fcntl, os, termios; fcntl.ioctl(0, termios.TIOCSCTTY, 0); os.execvp('bash', ['bash', '--norc', '--noediting', '-i'])",
                     cwd=s.a.shared, env=s.env | {"LOOP": LOOP}, stdin=terminal, stdout=terminal, stderr=terminal)
        os.write(master, line.encode() + b"\n")
        given(until((s.out / f"{name}.half").exists, 30), "the loop did not start")
        time.sleep(.1)
        if not CONTROL:
            os.write(master, b"\x03")
        time.sleep(.5)
        os.write(master, b": >$OUT/$F.end\n")
        given(until((s.out / f"{name}.end").exists, 30), "the prompt did not come back")
    return s.both(play)


route("Ctrl-C in a loop of builtins at a prompt")(lambda s: typed(s, LOOP))
route("Ctrl-C in a loop of builtins in a script")(lambda s: typed(s, 'bash -c "$LOOP"'))
route("set -u inside { } >f")(lambda s: s.both("""bash -c 'set -u; [ $FAIL = 1 ] || end=.; { echo h; cat $PART; echo $end; } >$F'"""))


@route("a tar that fails at once, 30 times")
def _(s):
    s.share("touch $OUT/0; for i in {1..30}; do tar cf $i.tar -C $OUT OLD0; done")
    before = s.read("1.tar")
    s.fail("for i in {1..30}; do tar cf $i.tar -C $OUT $FAIL; done")
    s.rest()
    return next((found for i in range(1, 31) if (found := s.half(f"{i}.tar", before))[0] != RIGHT), (RIGHT, "all 30"))


main("a shell's half output reached the colleague with no mark")
