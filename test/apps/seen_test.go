package apps

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestVimsBackupOutsideTheFolderIsNoReading(t *testing.T) {
	need(t, "vim")
	for _, settings := range []string{"backupcopy=yes backupdir=$OUTSIDE//", "backupcopy=no backupdir=$OUTSIDE backupext=.bak"} {
		t.Run(settings, func(t *testing.T) {
			bed, a, b := pair(t)
			b.Write("notes.md", "five\n")
			bed.Sync()
			editor := vim(t, a, "notes.md", "backupskip= "+settings)
			b.Write("notes.md", "six\n")
			bed.Sync()
			editor.do("call append('$', 'stale')\nwrite!")
			bed.Sync()
			require.Equal(t, "six\nfive\nstale", sh(t, b, "cat notes.md *conflict*"))
			editor.do("edit!\ncall append('$', 'seven')\nwrite")
			editor.quit("quit!")
			require.Len(t, settle(t, bed), 2)
			require.Equal(t, "six\nseven\n", b.Read("notes.md"))
		})
	}
}

// Each saver waits until it is an orphan, and holds the program's output open until it has saved.
func TestAnOrphanSavesForTheProgramThatRead(t *testing.T) {
	need(t, "python3")
	const program = `
import os, sys, time
text = open("f").read() + "mine"
print("answered", flush=True)
input()
if os.fork() == 0:
    if sys.argv[1] == "daemon":
        os.setsid()
    parent = os.getpid()
    if os.fork() == 0:
        while os.getppid() == parent:
            time.sleep(0.01)
        if sys.argv[1] == "command":
            os.execvp("sh", ["sh", "-c", 'printf %s "$0" >f; echo answered', text])
        with open("f", "w") as f:
            f.write(text)
        print("answered", flush=True)
    os._exit(0)
sys.stdin.read()
`
	script := filepath.Join(t.TempDir(), "save.py")
	require.NoError(t, os.WriteFile(script, []byte(program), 0o644))
	for _, way := range []string{"fork", "daemon", "command"} {
		t.Run(way, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, b, "echo five >f")
			bed.Sync()
			editor := startSession(t, a, "python3 "+script+" "+way, "")
			require.True(t, editor.output.Scan())
			sh(t, b, "echo six >f")
			bed.Sync()
			editor.do("save")
			editor.quit("")
			settle(t, bed)
			require.Equal(t, "six\nfive\nmine", sh(t, b, "cat f *conflict*"))
		})
	}
}

func TestAProgramKnowsWhatAChildReadsForIt(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	sh(t, b, "echo five | gzip >f")
	bed.Sync()
	const load, save = `text = subprocess.check_output("zcat f | sort", shell=True)`, `pathlib.Path("f").write_bytes(gzip.compress(text + b"mine\n")) and None`
	program := startSession(t, a, "python3 -iqc 'import gzip, pathlib, subprocess' 2>/dev/null", `print("answered", flush=True)`)
	for _, colleagues := range []string{"six", "seven"} {
		program.do(load + ";" + save)
		bed.Sync()
		sh(t, b, "echo "+colleagues+" | gzip >f")
		bed.Sync()
	}
	require.Len(t, settle(t, bed), 1, "they took turns")
	program.do(save)
	program.quit("exit()")
	settle(t, bed)
	require.Equal(t, "seven\nsix\nmine", sh(t, b, "zcat f *conflict*"))
}

func TestAChildReadsForAProgramThatHasManyFilesOpen(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	const load, save = `text = subprocess.check_output(["cat", "f"])`, `pathlib.Path("f").write_bytes(text + b"mine\n") and None`
	colleagueSaves := func(text string) {
		bed.Sync()
		sh(t, b, "echo "+text+" >f")
		bed.Sync()
	}
	colleagueSaves("five")
	program := startSession(t, a, "python3 -iqc 'import os, pathlib, subprocess' 2>/dev/null", `print("answered", flush=True)`)
	program.do(load + "; held = [os.dup(0) for _ in range(900)]")
	colleagueSaves("six")
	program.do(load + ";" + save)
	require.Len(t, settle(t, bed), 1, "it had read that")
	colleagueSaves("seven")
	program.do(save)
	program.quit("exit()")
	settle(t, bed)
	require.Equal(t, "seven\nsix\nmine", sh(t, b, "cat f *conflict*"))
}

func TestAPromptThatShowsGitsStatusHasReadNoFile(t *testing.T) {
	need(t, "git")
	require.Equal(t, replaced, race(t, "mkdir d; echo first >d/f; git init -q; git add d", "touch d/f; dirty=$(git status --porcelain)", "echo mine >d/f"))
}

func TestAShellKnowsWhatItTakesInAndNotWhatItOnlyWrote(t *testing.T) {
	const conflict = "six\nfive mine"
	// Where descriptors are hidden, any of a script's commands may be reading for it, and none surely is.
	ifHidden := map[string]string{"takes turns": "six\nsix mine", "through a pipeline": "six\nsix mine"}
	for name, c := range map[string]struct{ before, after, want string }{
		"regenerates":              {"echo one >f", "echo two >f", "two"},
		"takes turns":              {`x=$(cat f); echo "$x" more >f`, `x=$(cat f); echo "$x" mine >f`, "six mine"},
		"through a pipeline":       {"read x <f", `x=$(sort f | uniq); echo "$x" mine >f`, "six mine"},
		"only showed it":           {"cat f >/dev/null", "echo two >f", "six\ntwo"},
		"hands it to a command":    {"x=$(cat f)", `echo "$x" mine | dd status=none of=f`, conflict},
		"runs another command":     {"cat f >/dev/null", "echo two | dd status=none of=f", "six\ntwo"},
		"saves what it had taken":  {"x=$(cat f)", `echo "$x" mine >f`, conflict},
		"and only showed the next": {"x=$(cat f)", `cat f >/dev/null; echo "$x" mine >f`, conflict},
	} {
		t.Run(name, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, b, "echo five >f")
			bed.Sync()
			if want, differs := ifHidden[name]; differs && testbed.AsUser() {
				c.want = want
			}
			script := startSession(t, a, "bash", "echo answered")
			script.do(c.before)
			bed.Sync()
			sh(t, b, "echo six >f")
			bed.Sync()
			script.do(c.after)
			script.quit("exit")
			settle(t, bed)
			require.Equal(t, c.want, sh(t, b, "cat f; shopt -s nullglob; cat /dev/null *conflict*"))
		})
	}
}
