#!/usr/bin/env python3
"""A program deletes its input, and fails. The colleague must keep the input or get the output. CONTROL=1: it does not fail."""
from harness import CONTROL
from routes import RIGHT, SILENT, main, route


def convert(s, steps):
    s.share("cp $NEW in")
    s.fail(f"""python3 -c 'import os, sys, time
t = open("in").read().upper(); out = open("out", "w"); out.write(t[:9000]); out.flush(); {steps}
if os.environ["FAIL"] == "1": os._exit(3)
out.close()'""")
    s.rest()
    if CONTROL:
        return s.half("out", None)
    if s.read("in"):
        return RIGHT, "the input stayed"
    return s.arrival("out", "the input is gone, and the output arrived") if s.read("out") else (SILENT, f"the colleague has neither file, and the output is {s.state('out')}")


route("close the output, delete the input, fail at once")(lambda s: convert(s, 'out.close(); os.unlink("in")'))
route("close the output, delete the input, fail 1 s later")(lambda s: convert(s, 'out.close(); os.unlink("in"); time.sleep(1)'))
route("delete the input with the output open, fail at once")(lambda s: convert(s, 'os.unlink("in")'))
route("delete the input with the output open, fail 1 s later")(lambda s: convert(s, 'os.unlink("in"); time.sleep(1)'))


main("the colleague has neither the input nor the output")
