#!/usr/bin/env python3
"""`conflicts resolve` is slow between its check and its rename (strace delays that call by 4 s). A program opens the original
meanwhile, and later appends, syncs and closes. CONTROL=1: the program opens it before the check."""
from harness import CONTROL, VOUCH, Other, eventually, given, holding, play, put, python, say, settle, small, words

WRITER = "import os, sys\nf = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); os.write(f, b'NEW-ROW 1'); os.fsync(f); print('open'); input()\nos.write(f, b'NEW-ROW 2'); os.fsync(f); os.close(f); print('saved')"


def story(w):
    c = small(w)
    ana, ben = c.device("ana"), c.device("ben")
    path, log = f"{ana.shared}/rows.txt", f"{w.root}/calls"
    put(path, "first\n")
    settle(ana, ben)
    ana.vouch("pause"), put(path, "Ana's\n"), put(f"{ben.shared}/rows.txt", "Ben's\n"), settle(ben), ana.vouch("resume")
    settle(ana, ben)
    given(len(ana.tree()) == 2, "no conflict")
    if CONTROL:
        (writer := python(w, WRITER, path)).hear()
    calls = "rename,renameat,renameat2"
    resolve = Other(w, "strace", "-f", "-qq", "-o", log, "-e", "trace=" + calls, "-e", f"inject={calls}:delay_enter=4s", VOUCH, "conflicts", "resolve", path, "--keep", "copy", "--state", ana.state)
    if not CONTROL:
        eventually(lambda: not resolve.alive() or "rename" in open(log).read(), 20)
        (writer := python(w, WRITER, path)).hear()
    eventually(lambda: not resolve.alive(), 15)
    if writer.go() != "saved":
        return True, "the program was told"
    code = resolve.proc.wait(30)
    settle(ana, ben)
    kept = holding(ana.shared, "NEW-ROW") or holding(f"{ana.state}/quarantine", "NEW-ROW") or holding(c["block1"].data, "NEW-ROW")
    say(ana.tree(), words(ana))
    return bool(kept), f"resolve exited {code}, and the fsynced rows are " + ("kept" if kept else "in no file, revision or quarantine item")


play(story)
