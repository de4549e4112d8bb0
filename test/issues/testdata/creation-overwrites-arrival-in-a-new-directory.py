#!/usr/bin/env python3
"""A script finds no out/f, as out is missing. A colleague makes out/f. The script writes it. CONTROL=1: out exists at first."""
from vlib import *
C = bool(os.environ.get("CONTROL"))
with Demo(2) as d:
    ben, ana = d.devs
    def sync(): assert None not in (ben.wait(), ana.wait(), ben.wait())
    def colleague(s): subprocess.run(["sh", "-c", s], cwd=ben.shared, check=True); sync()
    put(d.root + "/template", b"mine\n")
    colleague("mkdir out" if C else "true")
    p = subprocess.Popen(["bash", "-c", "[ -e out/f ] || { echo; read; mkdir -p out; echo mine > out/f; }"], cwd=ana.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "T": d.root + "/template"})
    p.stdout.readline()
    colleague("mkdir -p out; echo theirs > out/f")
    p.communicate(b"\n"); assert p.returncode == 0
    time.sleep(2.5); sync()
    got = {os.path.relpath(f"{r}/{n}", ben.shared): get(f"{r}/{n}").decode() for r, _, ns in os.walk(ben.shared) for n in ns}
ok = any("theirs" in v for v in got.values())
say("RIGHT:" if ok else "WRONG:", got)
sys.exit(0 if ok else 1)
