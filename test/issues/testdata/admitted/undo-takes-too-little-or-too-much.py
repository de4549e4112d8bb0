#!/usr/bin/env python3
"""If `discard --undo` exits 0, all of a burst's harm must be undone, and no good work from before it. CONTROL=1: nothing before the burst is harm, or like it."""
from braking import brake, fill
from harness import CONTROL, given, until
from routes import RIGHT, SILENT, main, route


def undo(s):
    code = s.A("$VOUCH discard . --undo >$OUT/said 2>&1", check=CONTROL)
    s.rest()
    return code, " ".join((s.out / "said").read_text().replace(str(s.a.mount), "").split())


@route("a script overwrites the device's own files, and then a colleague's")
def _(s):
    s.B(fill("shots", 450)), s.share(fill("own", 100) + "; sleep 2")
    brake(s, f"for f in {'' if CONTROL else 'own/*'} shots/*; do echo 'ERROR: the template could not be rendered' >$f; done")
    code, said = undo(s)
    ruined = sum(b"ERROR" in data for data in s.b.files().values())
    return SILENT if ruined and not code else RIGHT, f"exit {code} with {ruined} files still ruined. It said: {said}"


@route("the device is stopped in a second folder too")
def _(s):
    s.demo.admin("folder", "create", "other")
    s.demo.admin("member", "add", "other", s.a.name), s.demo.admin("member", "add", "other", s.b.name)
    given(until(lambda: (s.a.mount / "other").is_dir() and (s.b.mount / "other").is_dir()), "the folder did not come")
    s.B(f"{fill('shots', 450)}; cd ../other; {fill('shots', 450)}"), s.sync()
    brake(s, "rm -r shots" + ("" if CONTROL else " ../other/shots") + "; sleep 2")
    code, said = undo(s)
    braked = s.a.status()["braked"]
    return SILENT if braked and not code and "other" not in said.replace("the others", "") else RIGHT, f"exit {code} with {braked} changes still braked. It said: {said}"


def good_work(s, notes, before):
    s.B(f"{fill('shots', 450)}; echo obsolete >junk; {notes} >notes"), s.sync()
    s.share(f"{before}; sleep 2; echo good work >>notes; sleep 20")
    brake(s)
    code, said = undo(s)
    return (RIGHT, "the good save stayed") if b"good work" in s.read("notes") else (SILENT, f"the good save was rewound, with exit {code}. It said: {said}")


route("one deliberate deletion, a good save, and 20 s later a burst")(lambda s: good_work(s, "cat $OLD", ":" if CONTROL else "rm junk"))
route("a line is added to a colleague's one-line note, and 20 s later a burst")(lambda s: good_work(s, "cat $OLD" if CONTROL else "echo first", ":"))
main("the undo reported success, and left harm or took good work")
