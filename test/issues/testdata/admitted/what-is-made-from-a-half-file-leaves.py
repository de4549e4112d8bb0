#!/usr/bin/env python3
"""A program reads a half file, and saves what it makes of it over a good one. CONTROL=1: the file that it reads is whole."""
from harness import CONTROL, given
from routes import main, route


def derived(s, command, name="f"):
    s.share("cp $OLD h; tac $OLD >f; gzip -k f")
    good = s.read(name)
    s.A("cp $NEW h") if CONTROL else s.hold("h")
    s.A(command), s.rest()
    return s.half(name, good)


SLOW = """python3 -c 'import gzip, time; t = open("h", "rb").read(); time.sleep(6); open("%s", "wb").write(%s)'"""
route("read, idle for 6 s, write it in capitals")(lambda s: derived(s, SLOW % ("f", "t.upper()")))
route("read, idle for 6 s, write it compressed")(lambda s: derived(s, SLOW % ("f.gz", "gzip.compress(t)"), "f.gz"))
route("tr <held | sponge f")(lambda s: derived(s, "tr a b <h | sponge f"))
route("copied out, and compressed on the way back", counts=False)(lambda s: derived(s, "cp h $OUT/x; sleep 1; gzip <$OUT/x >f.gz", "f.gz"))


@route("a copy made while the writer still runs")
def _(s):
    s.share("cp $OLD h; tac $OLD >f")
    good = s.read("f")
    writer = s.editor()
    writer("h = open(D + 'h', 'w'); h.write(read(os.environ['PART'])); h.flush()")
    s.A("cp h f; sleep 1")
    writer("h.close()") if CONTROL else writer.process.kill()
    s.rest()
    given(CONTROL or s.read("h") == open(s.env["OLD"], "rb").read(), "the original was not kept back")
    return s.half("f", good)


main("what was made from a half file replaced a good one for the colleague, with no mark")
