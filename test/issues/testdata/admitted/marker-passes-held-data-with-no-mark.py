#!/usr/bin/env python3
"""A job's output is held, and its marker must then stay back or be marked. CONTROL=1: the output is whole, and both must arrive."""
import signal

from harness import CONTROL, given, until
from routes import BROKEN, MARKED, RIGHT, main, route


def job(s, finish, marker, between=lambda: None, before=":"):
    s.share(f"cp $OLD data; {before}")
    script = s.start(f"D=$PWD; bash -c 'dump >data; cd $OUT; : >at; until [ -e go ]; do sleep .1; done; cd '$D'; {finish}; :'")
    given(until((s.out / "at").exists), "the job did not start")
    given(CONTROL or until(lambda: s.state("data") == "held"), "its output was not held")
    between()
    (s.out / "go").touch()
    given(script.wait(20) == 0, "the job did not end")
    s.rest()
    shows, has_data = marker in s.names(), s.read("data") == open(s.env["NEW"], "rb").read()
    if CONTROL:
        return (RIGHT, "both arrived") if shows and has_data else (BROKEN, "a healthy job's files did not arrive")
    return s.arrival(marker, "the marker shows beside the old data") if shows else (RIGHT, "the marker stayed back")


route("echo >DONE")(lambda s: job(s, "echo ok >DONE", "DONE"))
route("touch DONE")(lambda s: job(s, "touch DONE", "DONE"))
route("a restart of the client, then echo >DONE")(lambda s: job(s, "echo ok >DONE", "DONE", lambda: s.restart(signal.SIGHUP)))
route("mv RUNNING DONE")(lambda s: job(s, "mv RUNNING DONE", "DONE", before="echo job >RUNNING"))
route("ln -s data latest")(lambda s: job(s, "ln -s data latest", "latest"))
route("a manifest of 100 KB")(lambda s: job(s, "seq 20000 >MANIFEST", "MANIFEST"))


@route("the marker's mark after a restart and accept", counts=False)
def _(s):
    job(s, "echo ok >DONE", "DONE"), s.restart()
    s.A("$VOUCH accept data", check=not CONTROL), s.rest()
    return (MARKED, "the mark stays though its data has arrived") if s.doubt("DONE") else (RIGHT, "no mark is left")


main("a marker reached the colleague with no mark, while its data is held")
