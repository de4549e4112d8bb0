#!/usr/bin/env python3
"""An editor has read a file, or found none, and a colleague saves it. Then the client loses track, and the editor saves its old text.

That must end as a conflict copy, or at least be marked. CONTROL=1: the colleague does not save.
"""
import os
import shutil
import time

from harness import CONTROL
from routes import BROKEN, MARKED, RIGHT, SILENT, main, route


def stale(s, *steps, first="echo first >f", name="f"):
    s.share(first)
    editor = s.editor()
    editor(f"t = read(D + '{name}')")
    for step in steps:
        step() if callable(step) else (s.A(step), time.sleep(1), s.sync())
    editor(f"write(D + '{name}', t + 'mine')")
    return s.overwrite(name)


route("gzip, gunzip")(lambda s: stale(s, s.theirs, "gzip f", "gunzip f.gz"))
route("gzip, a restart, gunzip")(lambda s: stale(s, s.theirs, "gzip f", s.restart, "gunzip f.gz"))
route("gzip, gunzip, a restart")(lambda s: stale(s, s.theirs, "gzip f", "gunzip f.gz", s.restart))
route("another branch, a restart, and back", needs=["git"])(lambda s: stale(
    s, s.theirs, "git commit -qam theirs --allow-empty; git checkout -q empty", s.restart, "git checkout -q work",
    first="git init -qb empty; git commit -qm empty --allow-empty; git checkout -qb work; echo first >f; git add f; git commit -qm first"))
route("the directory that holds its link is replaced")(lambda s: stale(
    s, "mv shot shot1; mv shot2 shot", lambda: s.theirs("echo theirs >>shot/cur/f"), name="shot/cur/f",
    first="mkdir v1 v2 shot shot2; echo first >v1/f; echo second >v2/f; ln -s ../v1 shot/cur; ln -s ../v2 shot2/cur"))


@route("it moves a directory with 8,400 files that it knows")
def _(s):
    editor = s.editor()
    editor("os.mkdir(D + 'd')\nfor i in range(8400): write(f'{D}d/{i}', 'first')")
    s.sync(), editor("os.rename(D + 'd', D + 'e')")
    some = range(0, 8400, 42)
    s.theirs("for i in $(seq 0 42 8399); do rm e/$i; done; sleep 1; $VOUCH wait; for i in $(seq 0 42 8399); do echo theirs >e/$i; done")
    editor(f"for i in {some}: p = f'{{D}}e/{{i}}'; os.rename(p, p + '~'); write(p, 'mine'); os.unlink(p + '~')")
    s.rest()
    copies = {name.split()[0] for name in s.names() if "conflict" in name}
    replaced = [f"e/{i}" for i in some if s.read(f"e/{i}") == b"mine" and f"e/{i}" not in copies]
    if CONTROL:
        return RIGHT if len(replaced) == len(some) else BROKEN, f"{len(replaced)} of {len(some)} arrived"
    silent = [name for name in replaced if not s.doubt(name)]
    return SILENT if silent else MARKED if replaced else RIGHT, f"{len(replaced)} of {len(some)} were replaced, {len(silent)} of them with no mark"


@route("the state, /dev/shm and the mount point are all lost")
def _(s):
    def lose():
        memory = s.a.shared_memory()
        s.stop()
        for path in memory:
            shutil.rmtree(path + ".views", ignore_errors=True)
            if os.path.isfile(path):
                os.unlink(path)
        for path in s.a.state.iterdir():
            if path.name not in ("identity.pem", "device.toml", "servers.json"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        s.a.mount.rmdir(), s.a.mount.mkdir()
        s.begin(), s.sync()
    return stale(s, s.theirs, lose)


def absent(s, look, between=lambda editor: None, name="f"):
    s.share("mkdir d")
    editor = s.editor()
    editor(look), between(editor)
    s.theirs(f"echo theirs >{name}")
    editor(f"write(D + '{name}', 'mine')")
    return s.overwrite(name)


LOOK = "assert not os.path.exists(D + 'f')"
route("it found no file in a listing")(lambda s: absent(s, "assert 'f' not in os.listdir(D)"))
route("it found no file; a restart")(lambda s: absent(s, LOOK, lambda _: s.restart()))
route("it found no file; 33,000 other absent paths")(lambda s: absent(s, LOOK, lambda editor: editor("for i in range(33000): os.path.exists(f'{D}x{i}')")))
route("it found no file; the directory moves")(lambda s: absent(s, LOOK.replace("'f'", "'d/f'"), lambda _: s.B("mv d e"), "e/f"))
route("it found no file; its device uses the name")(lambda s: absent(s, LOOK, lambda _: s.A("echo x >f; mv f g")))
main("a stale editor replaced a colleague's save with no conflict copy and no mark")
