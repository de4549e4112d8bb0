#!/usr/bin/env python3
"""A script builds `report.new` in two steps. The second renames it while it still writes, and is killed. CONTROL=1: it finishes."""
from routes import main, route

BUILD = """echo header >$F.new; sleep 1; python3 -c 'import os, time
e = os.environ; f = open(e["F"] + ".new", "a"); f.write(open(e["PART"]).read()); f.flush(); os.rename(f.name, e["F"]); time.sleep(1)
if e["FAIL"] == "1": os.kill(os.getpid(), 9)'"""

route("killed a second after the rename")(lambda s: s.both(BUILD))
route("killed 7 s after the rename")(lambda s: s.both(BUILD.replace("time.sleep(1)", "time.sleep(7)")))
route("it has opened the file and not yet written")(lambda s: s.both(BUILD.replace('f.write(open(e["PART"]).read()); f.flush(); os.rename(f.name, e["F"]); time.sleep(1)', 'os.rename(f.name, e["F"]); time.sleep(1); f.write(open(e["PART"]).read()); f.flush()')))
main("the header alone reached the colleague under the final name, with no mark")
