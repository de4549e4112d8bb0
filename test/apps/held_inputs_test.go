package apps

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
)

func TestWhatIsMadeFromAHeldFileIsHeld(t *testing.T) {
	need(t, "dash", "gzip", "python3")
	bed, a, b := pair(t)
	good := map[string]string{}
	for _, name := range []string{"copied", "poured", "appended", "edited", "dump.gz", "sorted", "converted", "summary", "formatted"} {
		a.Write(name, goodText)
		good[name] = goodText
	}
	bed.Sync()
	sh(t, a, `for f in empty appended; do dash -c 'exit 143' >$f || true; done
		for f in edited dump formatted; do dash -c 'echo b; echo a; exit 143' >$f || true; done`)
	bed.Sync()
	sh(t, a, `python3 -c 'text = open("dump").read(); open("copied").read(); open("converted", "w").write(text.upper()); open("summary", "w").write(text[:1])'
		python3 -c 'text = open("formatted").read(); open("formatted", "w").write(text.upper())'`)
	sh(t, a, `cp empty copied; dash -c 'cat empty >poured; sort dump >sorted'; echo footer >>appended; sed -i 1d edited; gzip -f dump`)
	bed.Sync()
	require.Equal(t, good, contents(t, b))
}

func TestReadingAHeldFileHoldsNoOtherWork(t *testing.T) {
	need(t, "dash", "rsync", "git")
	bed, a, b := pair(t)
	sh(t, a, `mkdir from; echo 1 >from/a; echo 1 >from/z; for f in report count from/m mirrored; do dash -c 'echo 0; exit 143' >$f || true; done`)
	bed.Sync()
	sh(t, a, `cat report count; cp -r from to; wc count >seen.log; git init -q; git add count; git commit -qm one`)
	sh(t, a, `echo 0 >$OUTSIDE/whole; cp $OUTSIDE/whole new; mv new report; dd if=$OUTSIDE/whole conv=fsync of=status; rsync -I $OUTSIDE/whole mirrored`)
	bed.Sync()
	for name, want := range map[string]string{"report": "0\n", "status": "0\n", "mirrored": "0\n", "to/a": "1\n", "to/z": "1\n"} {
		require.Equal(t, want, b.Read(name), name)
	}
	sh(t, b, `git fsck`)
	require.Equal(t, 3, a.Status().Held)
}

func TestAHeldFileThatComesBackFromAStashIsHeld(t *testing.T) {
	need(t, "dash", "git")
	bed, a, b := pair(t)
	sh(t, a, `echo good >doc; git init -q; git add doc; git commit -qm one; dash -c 'echo half; exit 143' >doc || true`)
	bed.Sync()
	sh(t, a, `git stash -q`)
	bed.Sync()
	require.Zero(t, a.Status().Held)
	sh(t, a, `git stash pop -q`)
	sh(t, a, `mv doc $OUTSIDE; mv $OUTSIDE/doc .`)
	bed.Sync()
	require.Equal(t, 1, a.Status().Held)
	require.NotEqual(t, "half", sh(t, b, `cat doc || true`))
}

func TestAStashHoldsWhatItBringsBackUntilThatIsAccepted(t *testing.T) {
	need(t, "dash", "git")
	bed, a, b := pair(t)
	sh(t, a, `echo good | tee half >empty; git init -q; git add .; git commit -qm one`)
	bed.Sync()
	sh(t, a, `dash -c 'echo half; exit 143' >half || dash -c 'exit 143' >empty || true`)
	for _, step := range []string{`true`, `git stash -q`, `git stash apply -q`, `git checkout -q .`, `git stash apply -q`} {
		sh(t, a, step)
		bed.Sync()
		require.Equal(t, "good\ngood", sh(t, b, `cat half empty`), step)
	}
	require.Equal(t, 2, a.Status().Held)
	a.Run("accept", a.Path(".")).OK()
	sh(t, a, `git checkout -q .; git stash pop -q`)
	requireUntroubled(t, bed)
}

func TestAnEmptyStumpComesBackHeldFromAStashThoughItsFileWasRenamed(t *testing.T) {
	need(t, "dash", "git")
	bed, a, b := pair(t)
	sh(t, a, `echo good >doc; git init -q; git add .; git commit -qm one`)
	bed.Sync()
	sh(t, a, `dash -c 'exit 143' >doc || true`)
	bed.Sync()
	sh(t, a, `git stash -q; git mv doc moved; git commit -qm two; git stash pop -q`)
	bed.Sync()
	require.Equal(t, "moved\ngood", sh(t, b, `ls; cat moved`))
	require.Equal(t, 1, a.Status().Held)
}

func TestAnEmptyStumpComesBackHeldHoweverItsStashIsApplied(t *testing.T) {
	need(t, "dash", "git")
	for name, apply := range map[string]string{
		"by an alias":      `git -c alias.back='stash pop' back -q`,
		"by a cherry-pick": `git cherry-pick -n -m1 stash`,
		"slowly":           `mkdir -p .git/info; echo 'moved filter=slow' >.git/info/attributes; git -c filter.slow.smudge='sleep 1; cat' stash pop -q`,
	} {
		t.Run(name, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, `echo good >doc; git init -q; git add .; git commit -qm one`)
			bed.Sync()
			sh(t, a, `dash -c 'exit 143' >doc || git stash -q; git mv doc moved; git commit -qm two; `+apply)
			bed.Sync()
			require.Equal(t, "moved\ngood", sh(t, b, `ls; cat moved`))
			require.Equal(t, 1, a.Status().Held)
		})
	}
}

func TestGitMendsAFileThatWasHeldAfterAPatchInItsMiddle(t *testing.T) {
	need(t, "python3", "git")
	bed, a, _ := pair(t)
	sh(t, a, `seq 50000 >big; git init -q; git add .; git commit -qm one
		python3 -c 'import os; f = os.open("big", os.O_RDWR); os.pwrite(f, b"x", 100000); os._exit(143)' || true`)
	bed.Sync()
	require.Equal(t, 1, a.Status().Held)
	sh(t, a, `git diff --stat; git checkout -q big`)
	requireUntroubled(t, bed)
}

func TestGitsConflictsAndAbortedMessagesSyncUnaided(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, `seq 20 >base; sed '1s/.*/x/;$s/.*/x/' base >ours; sed '1s/.*/y/;$s/.*/y/' base >theirs; git init -q; git add .; git commit -qm one
		git merge-file ours base theirs || GIT_EDITOR=true git tag -a v1 || git commit --allow-empty -m '' || true`)
	requireUntroubled(t, bed)
	require.Equal(t, "2", sh(t, b, `grep -c ==== ours`))
}

func TestAHeldFileThatIsCopiedOutComesBackHeld(t *testing.T) {
	need(t, "dash")
	bed, a, b := pair(t)
	sh(t, a, `echo good | tee doc other emptied >empty`)
	bed.Sync()
	sh(t, a, `dash -c 'echo half; exit 143' >doc || dash -c 'exit 143' >empty || true`)
	bed.Sync()
	outside := t.TempDir()
	for _, step := range []string{`cp doc empty $O`, `cp $O/doc other`, `cp /dev/null emptied`, `cp $O/doc doc`} {
		sh(t, a, "O="+outside+" setsid -w sh -c '"+step+"'") // Each is a job of its own.
		bed.Sync()
	}
	require.Equal(t, map[string]string{"doc": "good\n", "other": "good\n", "empty": "good\n", "emptied": ""}, contents(t, b))
}

func TestAProducerThatHasClosedAHeldFileStillHoldsItsOutput(t *testing.T) {
	need(t, "dash", "perl", "tar", "gzip")
	if testbed.AsUser() || !process.KeepsStatus() {
		t.Skip("seeing a pipe takes the right to trace")
	}
	bed, a, b := pair(t)
	sh(t, a, `echo good | tee doc sponged >doc.tgz`)
	bed.Sync()
	sh(t, a, `dash -c 'echo half; exit 143' >doc || true`)
	bed.Sync()
	sh(t, a, `f=sponged; sed s/half/HALF/ doc | `+sponge)
	sh(t, a, `tar czf doc.tgz --remove-files doc`)
	bed.Sync()
	require.Equal(t, map[string]string{"doc": "good\n", "sponged": "good\n", "doc.tgz": "good\n"}, contents(t, b))
}

func TestAnEditThatAlsoReadsAnIgnoredFileReleasesNoHeldOne(t *testing.T) {
	need(t, "dash")
	bed, a, b := pair(t)
	sh(t, a, `echo script >.vouchignore; echo good >doc`)
	bed.Sync()
	sh(t, a, `echo s/half/HALF/ >script; dash -c 'echo half; exit 143' >doc || true`)
	bed.Sync()
	sh(t, a, `sed -i -f script doc`)
	bed.Sync()
	require.Equal(t, "good\n", b.Read("doc"))
	require.Equal(t, 1, a.Status().Held)
}

func TestNeitherGzipNorAnIgnoredDirectoryLetsAHeldFileTakeAGoodOne(t *testing.T) {
	need(t, "dash", "gzip")
	bed, a, b := pair(t)
	sh(t, a, `echo build/ >.vouchignore; echo good | tee doc other >whole`)
	bed.Sync()
	sh(t, a, `mkdir build; dash -c 'echo half; exit 143' >doc || true`)
	bed.Sync()
	sh(t, a, `cp doc build; mv build/doc other; gzip doc whole`)
	bed.Sync()
	require.Equal(t, "doc\nother\nwhole.gz\ngood\ngood", sh(t, b, `ls; cat doc other`))
	require.Equal(t, "half\nhalf", sh(t, a, `zcat doc.gz; cat other`))
}

func TestABatchHoldsOnlyWhatItMakesOfAHeldFile(t *testing.T) {
	need(t, "dash", "python3")
	bed, a, b := pair(t)
	sh(t, a, `echo a >1; echo c >3; dash -c 'echo half; exit 143' >2 || true`)
	bed.Sync()
	sh(t, a, `python3 -c '
for name in "123":
    text = open(name).read()
    open(name + ".out", "w").write(text.upper())'`)
	a.Write("notes", a.Read("2")+" was seen by a program that had been running")
	bed.Sync()
	require.Equal(t, map[string]string{"1": "a\n", "3": "c\n", "1.out": "A\n", "3.out": "C\n", "notes": a.Read("notes")}, contents(t, b))
}

func TestSQLiteReleasesTheCopyOfADatabaseThatItRecovers(t *testing.T) {
	need(t, "sqlite3", "python3")
	bed, a, b := pair(t)
	sql(t, a, `mkdir copy; fill app.db delete; crash app.db`)
	bed.Sync()
	sh(t, a, `cp app.db app.db-journal copy`)
	bed.Sync()
	require.NoFileExists(t, b.Path("copy/app.db"))
	sql(t, a, `sqlite3 copy/app.db 'insert into t values(1, 0)'`)
	bed.Sync()
	require.Equal(t, "ok kept 1", sql(t, b, "rows copy/app.db"))
}

func TestOneAcceptReleasesTheCopyOfAHeldDatabase(t *testing.T) {
	need(t, "sqlite3", "python3")
	bed, a, b := pair(t)
	sql(t, a, `fill app.db delete; crash app.db`)
	bed.Sync()
	sh(t, a, `cp app.db copy.db`)
	bed.Sync()
	require.NoFileExists(t, b.Path("copy.db"))
	a.Run("accept", a.Path("copy.db")).OK()
	bed.Sync()
	require.FileExists(t, b.Path("copy.db"))
}

func TestAnFsyncedSaveSurvivesThoughIdleChildrenInheritedIt(t *testing.T) {
	need(t, "python3")
	if testbed.AsUser() {
		t.Skip("seeing a program's descriptors takes the right to trace")
	}
	bed, a, b := pair(t)
	a.Write("doc", "old")
	bed.Sync()
	program := shell(t, a.Path("."), `exec python3 -c '
import os, time
with open("doc", "w") as f:
    os.fork() or (os.read(0, 1), os._exit(0))
    dismissed = os.fork() or time.sleep(60)
    f.write("new"); f.flush(); os.fsync(f.fileno())
os.kill(dismissed, 15); os.wait(); print(flush=True); os.wait()'`)
	input, err := program.StdinPipe()
	require.NoError(t, err)
	saved, err := program.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, program.Start())
	_, err = saved.Read(make([]byte, 1))
	require.NoError(t, err)
	time.Sleep(time.Second) // Past the time in which a release is expected.
	bed.Kill("dev1")
	require.NoError(t, input.Close())
	require.NoError(t, program.Wait())
	bed.Restart("dev1")
	bed.Sync()
	require.Equal(t, "new", b.Read("doc"))
}
