#!/usr/bin/env python3
"""A program closes a bad file and fails a moment later, but the client has stopped following it. CONTROL=1: the file is whole, and nothing fails."""
import signal
import time

from harness import CONTROL, given, until
from routes import BROKEN, RIGHT, SILENT, main, route

SAVE = """python3 -c 'import os, sys, time
with open(os.environ["F"], "w") as f: f.write(open(os.environ["PART"]).read())
%s
sys.exit(int(os.environ["FAIL"]))'"""
RENDER = """import os, random, struct, sys, time, zlib
def chunk(kind, data): return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
fails = int(sys.argv[3])
rows = b"".join(b"\\0" + (bytes(384) if fails and y > 63 else random.randbytes(384)) for y in range(128))
with open(sys.argv[1], "wb") as f:
    f.write(b"\\x89PNG\\r\\n\\x1a\\n" + chunk(b"IHDR", struct.pack(">IIBBBBB", 128, 128, 8, 2, 0, 0, 0)) + chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b""))
time.sleep(float(sys.argv[2])); sys.exit(fails)
"""

route("it fails 3 s later")(lambda s: s.both(SAVE % "time.sleep(3)"))
route("it writes its error to a log, and fails at once")(lambda s: s.both(SAVE % 'open("errors.log", "a").write("ended\\n")'))


@route("it fails 65 s later", counts=False)
def _(s):
    s.share("cp $OLD f")
    before = s.read("f")
    s.fail("F=f " + SAVE % "time.sleep(65)")
    s.rest()
    return s.half("f", before)


@route("a whole PNG with black rows, over a good one")
def _(s):
    s.tool("render", RENDER)
    pauses = "0.1", "1"
    s.share("; ".join(f"render {p}.png 0 0" for p in pauses))
    before = {p: s.read(f"{p}.png") for p in pauses}
    for p in pauses:
        s.fail(f"render {p}.png {p} $FAIL")
    s.rest()
    return {f"failing {p} s later": s.half(f"{p}.png", before[p]) for p in pauses}


@route("the client is restarted, and is running again when the program fails")
def _(s):
    def play(name):
        job = s.start(SAVE % 'os.chdir(os.environ["OUT"]); os.mkdir(f.name + ".saved")\nwhile not os.path.exists(f.name + ".go"): time.sleep(.05)')
        given(until((s.out / f"{name}.saved").exists), "nothing was saved")
        s.sync(), s.restart(signal.SIGHUP)
        (s.out / f"{name}.go").touch()
        job.wait(10), time.sleep(2)
    return s.both(play)


@route("300 programs close half a file each, and fail some seconds later", needs=["perl"])
def _(s):
    s.share("mkdir $OUT/saved; for i in {1..300}; do echo $i: a whole file, which is longer than its half >$i; done")
    job = s.start("""for i in {1..300}; do perl -e 'open F, ">", $ARGV[0]; print F "$ARGV[0]: new", $ENV{FAIL} ? "" : " and whole"; close F; mkdir "$ENV{OUT}/saved/$ARGV[0]";
                     sleep 1 until -e "$ENV{OUT}/go"; exit 2 * $ENV{FAIL}' $i & done; wait""")
    began = time.monotonic()
    given(until(lambda: len(list((s.out / "saved").iterdir())) == 300, 30), "the programs are too slow")
    s.sync()
    (s.out / "go").touch()
    job.wait(30)
    given(time.monotonic() - began < 55, "the programs failed after over a minute")
    s.rest()
    files = s.b.files()
    if CONTROL:
        return (RIGHT, "all arrived") if all(data.endswith(b"and whole") for data in files.values()) else (BROKEN, "some did not arrive")
    halves = [name for name, data in files.items() if data.endswith(b"new")]
    silent = [name for name in halves if not s.doubt(name)]
    return SILENT if silent else RIGHT, f"{len(halves)} halves arrived, {len(silent)} of them with no mark"


main("a program failed after its bad save, which reached the colleague with no mark")
