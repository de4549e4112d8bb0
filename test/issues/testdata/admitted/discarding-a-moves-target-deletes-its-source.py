#!/usr/bin/env python3
"""On a braked device: `mv a b`, `vouch discard b`, `vouch approve`. What `a` was must be left under some name. CONTROL=1: no discard."""
import os

from braking import brake, fill
from harness import CONTROL
from routes import RIGHT, SILENT, main, route


def moved(s, make, then=":"):
    def content(name):
        return os.readlink(s.b / name) if os.path.islink(s.b / name) else s.read(name)
    s.B(f"{fill('shots', 450)}; echo target >b; {make}"), s.sync()
    source = content("a")
    brake(s)
    s.A(f"mv a b; sleep 1; {then}; sleep 1; {'' if CONTROL else '$VOUCH discard b;'} $VOUCH approve ."), s.rest()
    left = {name: content(name) for name in s.names() if not name.startswith("shots")}
    return RIGHT if source in left.values() else SILENT, f"the colleague has {left}"


route("a plain file")(lambda s: moved(s, "echo source >a"))
route("an empty file")(lambda s: moved(s, ": >a"))
route("a link")(lambda s: moved(s, "ln -s renders/v7 a"))
route("a link, over a link")(lambda s: moved(s, "ln -s renders/v7 a; ln -sf renders/v6 b"))
route("a new a is made", counts=False)(lambda s: moved(s, "echo source >a", "echo new >a"))
main("the move's source is deleted for everyone")
