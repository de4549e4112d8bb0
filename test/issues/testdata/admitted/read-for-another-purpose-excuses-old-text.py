#!/usr/bin/env python3
"""Old text is saved over a colleague's, by a program that has read her revision for another purpose. CONTROL=1: she does not save."""
from harness import given, until
from routes import main, route


def back(s, before, after):
    s.share("seq 1000 >f"), s.A(before), s.theirs(), s.A(after)
    return s.overwrite()


def staying(s, command):
    """The command makes $OUT/at, and goes on once there is $OUT/go."""
    s.share("seq 1000 >f")
    job = s.start(command)
    given(until((s.out / "at").exists, 30), "the program did not start")
    s.theirs()
    (s.out / "go").touch()
    given(job.wait(30) == 0, "the program failed: " + s.demo.output()[-200:])
    return s.overwrite()


@route("a stale editor saves through rsync --no-whole-file", needs=["rsync"])
def _(s):
    s.share("seq 1000 >f")
    editor = s.editor()
    editor("t = read(D + 'f')"), s.theirs()
    editor("x = os.environ['OUT'] + '/x'; write(x, t + 'mine'); subprocess.run(['rsync', '--no-whole-file', x, D + 'f'], check=True)")
    return s.overwrite()


PAUSE = ": >$OUT/at; until [ -e $OUT/go ]; do sleep .1; done"
EMACS = """emacs -Q --batch f --eval '(progn (setq make-backup-files nil) (make-directory (concat (getenv "OUT") "/at"))
(while (not (file-exists-p (concat (getenv "OUT") "/go"))) (sleep-for 0.1)) (fset (quote yes-or-no-p) (lambda (_) t))
(load "userlock") (fset (quote ask-user-about-supersession-threat) (quote ignore)) (insert "mine") (save-buffer))'"""
route("rsync --no-whole-file of an old copy", needs=["rsync"])(lambda s: back(s, "cp f $OUT/x; echo mine >>$OUT/x", "rsync --no-whole-file $OUT/x f"))
route("a script counts the lines with $(wc -l <f)")(lambda s: staying(s, f'old=$(cat f); {PAUSE}; n=$(wc -l <f); echo "$old mine" >f'))
route("a filter's temporary file is refilled", counts=False)(lambda s: back(s, "cp f $OUT/x; echo mine >>$OUT/x", "sort f >$OUT/t; cat $OUT/x >$OUT/t; mv $OUT/t f"))
route("Emacs compares, and is told to save anyway", counts=False, needs=["emacs"])(lambda s: staying(s, EMACS))


main("old text replaced a colleague's save with no conflict copy and no mark")
