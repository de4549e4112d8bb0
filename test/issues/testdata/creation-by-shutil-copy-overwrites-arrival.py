#!/usr/bin/env python3
"""Python finds no f. A colleague makes it. Python copies a template there with shutil.copy. CONTROL=1: it writes with open()."""
from vlib import *
C = bool(os.environ.get("CONTROL"))
with Demo(2) as d:
    ben, ana = d.devs
    def sync(): assert None not in (ben.wait(), ana.wait(), ben.wait())
    def colleague(s): subprocess.run(["sh", "-c", s], cwd=ben.shared, check=True); sync()
    put(d.root + "/template", b"mine\n")
    colleague("true")
    p = subprocess.Popen([sys.executable, "-c", "import os, shutil\nif not os.path.exists('f'): print(flush=True); input(); " + ("open('f', 'w').write('mine')" if C else "shutil.copy(os.environ['T'], 'f')")], cwd=ana.shared, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "T": d.root + "/template"})
    p.stdout.readline()
    colleague("echo theirs > f")
    p.communicate(b"\n"); assert p.returncode == 0
    time.sleep(2.5); sync()
    got = {os.path.relpath(f"{r}/{n}", ben.shared): get(f"{r}/{n}").decode() for r, _, ns in os.walk(ben.shared) for n in ns}
ok = any("theirs" in v for v in got.values())
say("RIGHT:" if ok else "WRONG:", got)
sys.exit(0 if ok else 1)
