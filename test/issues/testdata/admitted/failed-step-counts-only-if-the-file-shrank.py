#!/usr/bin/env python3
"""A step of a job fails, and the job's half output must be held or marked, also when it is a new file. CONTROL=1: no step fails."""
from routes import main, route

MAKE = r"""printf 'a:\n\t@cat %s; sleep .3; [ %s = 0 ] || kill -9 $$$$\n' $PART $FAIL >$OUT/rules; make -sf $OUT/rules | gzip >$F"""

route("{ echo h; dump | sort; } >f")(lambda s: s.both("{ echo h; dump | sort; } >$F"))
route("( dump | tr ) | gzip >f")(lambda s: s.both("( dump | tr a-z A-Z ) | gzip >$F", ".gz"))
route("make's killed recipe into gzip", needs=["make"])(lambda s: s.both(MAKE, ".gz"))
route("a loop's quick last command, into gzip")(lambda s: s.both("touch $OUT/0; for x in $PART $OUT/$FAIL; do sleep .2; cat $x; done | gzip >$F", ".gz"))
route("a loop's quick last command")(lambda s: s.both("touch $OUT/0; for x in $PART $OUT/$FAIL; do cat $x; done >$F"))
route("{ dump; date; } >f")(lambda s: s.both("{ dump; date; } >$F"))
main("a failed step's half output reached the colleague with no mark")
