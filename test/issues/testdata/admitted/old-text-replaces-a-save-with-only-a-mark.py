#!/usr/bin/env python3
"""A file's text is read on this device, a colleague saves it, and the old text comes back though nothing here has read her save.

Here a mark is not enough: each route that counts must end as a conflict copy. CONTROL=1: the colleague does not save.
"""
from routes import MARKED, SILENT, main, route


def back(name, before, after, restart=False, **options):
    @route(name, **options)
    def _(s):
        s.share("echo mine >f"), s.A(before), s.theirs(), restart and s.restart(), s.A(after)
        return s.overwrite()


PASTE = """python3 -c 'open("f", "w").write("mine, pasted")'"""
back("rsync x f", "cp f $OUT/x; echo more >>$OUT/x", "rsync $OUT/x f", needs=["rsync"])
back("<(cat x)", "cp f $OUT/x; echo more >>$OUT/x", "sort <(cat $OUT/x) >f")
back("xargs cp", "cp f $OUT/x; echo more >>$OUT/x", "echo $OUT/x f | xargs cp")
back("an outside archive", "tar czf $OUT/x.tgz f", "tar xf $OUT/x.tgz")
back("a copy of a copy", "cp f $OUT/x; cp $OUT/x $OUT/y", "cp $OUT/y f")
back("mv f.bak f after sed -i.bak", "sed -i.bak s/mine/edited/ f", "mv f.bak f")
back("a copy of a copy, after a newer copy", "cp f $OUT/x; cp $OUT/x $OUT/y", "setsid -w cp f $OUT/z; cp $OUT/y f", counts=False)
back("the clipboard", "cat f >/dev/null", PASTE, counts=False)
back("cp out, a restart of the client, cp back", "cp f $OUT/x; echo more >>$OUT/x", "cp $OUT/x f", restart=True)


@route("a child saves for a parent that only wrote", counts=False)
def _(s):
    parent = s.editor()
    parent("write(D + 'f', 'first')"), s.theirs()
    parent("subprocess.run(['tee', D + 'f'], input=b'first, mine', stdout=subprocess.DEVNULL)")
    return s.overwrite()


main("old text replaced a colleague's save with no conflict copy", wrong=(SILENT, MARKED))
