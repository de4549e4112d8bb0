#!/usr/bin/env python3
"""`restore load` is run again after it has repeated a purge and `gc` has erased the file. It sends the purged blocks again, and no `gc` erases them
or says so. CONTROL=1: no second load."""
import json
import os

from harness import CONTROL, given, holding, play, put, settle, small

HOW = os.environ.get("HOW")
SECRET = "payroll-secret-7f3a9c"


def story(w):
    c = small(w)
    ana = c.device("ana")
    put(f"{ana.shared}/payroll.csv", os.urandom(200) + SECRET.encode() + os.urandom(200))
    for i in range(100):
        put(f"{ana.shared}/f{i}", os.urandom(20000))
    settle(ana)
    c.back_up()
    c.must("purge", "shared/payroll.csv", "--yes")
    new = c.successor().load()
    where = lambda: [s.name for s in new.of("block") if holding(s.data, SECRET)]
    if HOW != "nogc":
        new.must("gc")
        given(not where(), "the first gc left the bytes")
    if not CONTROL:
        new.must("restore", "load", w.backups)
    new.open()
    for i in range(100):
        put(f"{ana.shared}/g{i}", os.urandom(20000))
    settle(ana)
    said = [json.loads(new.must("gc", "--json", *more)) for more in ((), ("--grace", "0"))]
    return not where(), f"after gc, which said {said[1]}, the purged bytes are on {where()}"


play(story)
