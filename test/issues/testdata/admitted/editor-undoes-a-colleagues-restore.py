#!/usr/bin/env python3
"""A colleague undoes an editor's save with `vouch restore`, and the editor, which has not read that, saves again. CONTROL=1: no restore."""
from harness import CONTROL
from routes import main, route


def undone(s, command, offline=True, saves=1):
    s.B("echo original >f"), s.sync()
    s.env["RESTORE"] = f"{s.env['VOUCH']} restore f --revision {s.log('f')[-1]['revision']}"
    editor = s.editor()
    editor("read(D + 'f')")
    for n in range(saves):
        editor(f"write(D + 'f', 'mine {n}')"), s.sync()
    if offline:
        s.a.pause()
    if not CONTROL:
        s.B(f"set -e; {command}; $VOUCH wait || [ $? = 3 ]")
    if offline:
        s.a.resume()
    s.sync(), editor("write(D + 'f', 'mine again')")
    return s.overwrite(theirs=b"original", mine=b"mine again")


EDIT = "echo more >>f; $VOUCH wait || [ $? = 3 ]; sleep 1; $RESTORE"
MOVE = "$RESTORE; $VOUCH wait || [ $? = 3 ]; mv f g; sleep 1; $VOUCH wait || [ $? = 3 ]; mv g f"
route("a restore alone")(lambda s: undone(s, "$RESTORE"))
route("an edit and a restore, which arrive together")(lambda s: undone(s, EDIT))
route("an edit and a restore, which arrive one by one")(lambda s: undone(s, EDIT, offline=False))
route("a restore, and a move there and back, together")(lambda s: undone(s, MOVE))
route("a restore, and a move there and back, one by one")(lambda s: undone(s, MOVE, offline=False))
route("a restore that undoes two saves")(lambda s: undone(s, "$RESTORE", offline=False, saves=2))
main("an editor replaced a colleague's restore with no conflict copy and no mark")
