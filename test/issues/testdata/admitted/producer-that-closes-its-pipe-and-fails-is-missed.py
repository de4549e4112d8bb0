#!/usr/bin/env python3
"""A producer fails after the program that it feeds has ended, or before that has opened the file. CONTROL=1: it does not fail."""
from routes import main, route

POPEN = """python3 -c 'import subprocess as s, sys
p = s.Popen(["sh", "-c", "cat $PART; exit $((FAIL * 2))"], stdout=s.PIPE)
q = s.Popen(["sponge", sys.argv[1]], stdin=p.stdout); p.stdout.close(); q.wait(); sys.exit(p.wait())' $F"""
AWK = """awk -v to="gzip >$F" -v fail=$FAIL '{ print | to } END { close(to); exit 2 * fail }' $PART"""

route("Python's Popen pipeline")(lambda s: s.both(POPEN))
route("the same, if the producer exits with 1")(lambda s: s.both(POPEN.replace("FAIL * 2", "FAIL")))
route("Popen into gzip, whose file the parent opens")(lambda s: s.both(POPEN.replace('["sponge", sys.argv[1]]', '["gzip"], stdout=open(sys.argv[1], "wb")').replace("FAIL * 2", "FAIL"), ".gz"))
route("the parent has collected the producer first")(lambda s: s.both(POPEN.replace("\nq = ", "; p.wait()\nq = ")))
route("awk closes its pipe and fails")(lambda s: s.both(AWK, ".gz"))


main("a failed producer's half output reached the colleague with no mark")
