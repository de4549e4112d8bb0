#!/usr/bin/env python3
"""A program makes an empty file, rests, and is killed as it fills it. The empty file must stay back or be marked. CONTROL=1: it finishes."""
from routes import main, route


@route("a new empty file, whose program rests and dies filling it")
def _(s):
    s.fail("""python3 -c 'import os, time
open("f", "w").close(); time.sleep(.3); f = open("f", "w"); f.write(open(os.environ["PART"]).read()); f.flush()
if os.environ["FAIL"] == "1": os.kill(os.getpid(), 9)'""")
    s.rest()
    return s.half("f", None)


main("the colleague has an empty file with no mark, though its device knows that it failed")
