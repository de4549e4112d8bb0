#!/usr/bin/env python3
"""Two devices set different extended attributes of one file, one of them offline. Both must stay, or someone be told. CONTROL=1: they are small."""
import os

from harness import CONTROL
from routes import MARKED, RIGHT, SILENT, main, route


@route("two attributes of 40 KB")
def _(s):
    command = f"""python3 -c 'import os; os.setxattr("f", "user.%s", b"x" * {100 if CONTROL else 40000})'"""
    s.share("echo text >f"), s.a.pause()
    s.A(command % "preview"), s.B(command % "comments" + "; $VOUCH wait || [ $? = 3 ]")
    s.a.resume(), s.rest()
    kept = {key for name in s.names() for key in os.listxattr(s.b / name)}
    told = s.doubt("f") or s.a.says() or s.b.says()
    return RIGHT if len(kept) == 2 else MARKED if told else SILENT, f"left: {sorted(kept)}; told: {told or 'nobody'}"


main("an acknowledged attribute was lost without a word")
