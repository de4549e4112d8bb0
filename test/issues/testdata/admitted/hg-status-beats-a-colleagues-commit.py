#!/usr/bin/env python3
"""One person only runs `hg status`, offline, while a colleague commits. Her next commit must follow her last. CONTROL=1: no `hg status`."""
from harness import CONTROL
from routes import RIGHT, SILENT, main, route


def raced(s, author, status):
    s.env["HGUSER"] = "a"
    author("hg init r; cd r; echo 1 >one; hg add -q; hg commit -m one"), s.sync()
    s.A("touch r/one; sleep 2"), s.sync(), s.a.pause(), s.b.pause()
    s.B("cd r; echo 2 >two; hg add -q two; hg commit -m two")
    if not CONTROL:
        s.A(f"cd r; {status}")
    s.a.resume(), s.a.wait(), s.b.resume(), s.rest()
    s.B("cd r; echo 3 >three; hg add -q three; hg commit -qm three; hg manifest >$OUT/manifest")
    files = (s.out / "manifest").read_text().split()
    return RIGHT if "two" in files else SILENT, f"her next commit has {files}; conflict copies: {[n.split()[0] for n in s.names() if 'conflict' in n]}"


route("by the repository's only author", needs=["hg"])(lambda s: raced(s, s.A, "hg status"))
route("by another person", needs=["hg"])(lambda s: raced(s, s.B, "hg status"))
route("under an alias", needs=["hg"])(lambda s: raced(s, s.B, r"printf '[alias]\nchanges = status\n' >~/.hgrc; hg changes"))
route("as python hg", needs=["hg"])(lambda s: raced(s, s.B, "/usr/bin/python3 $(command -v hg) status"))
main("a colleague's commit left out her last one")
