package apps

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAHeldFileLeavesByNoOtherProgram(t *testing.T) {
	need(t, "python3", "rsync")
	bed, a, b := pair(t)
	a.Write("farm.log", "day 1\n")
	sh(t, a, killedAppend)
	sh(t, a, `(python3 -c 'import os; os.posix_fallocate(os.open("film", os.O_CREAT | os.O_RDWR), 0, 1 << 20); os.kill(os.getpid(), 9)' || true) 2>/dev/null`)
	bed.Sync()
	sh(t, a, `touch film; echo day 2 >>farm.log; cp farm.log copy; cat <farm.log >poured; rsync farm.log synced; echo day 1 >other`)
	bed.Sync()
	require.Equal(t, map[string]string{"farm.log": "day 1\n", "other": "day 1\n"}, contents(t, b))
	require.Equal(t, 5, a.Status().Held)
}

func TestRsyncsPartialFileReplacesNothing(t *testing.T) {
	need(t, "rsync", "python3")
	bed, a, b := pair(t)
	a.Write("film", goodText)
	a.Write("master", random(4<<20))
	bed.Sync()
	// Its orphans are adopted by a parent that is slow to collect them, so a hidden one's exit code never comes.
	sh(t, a, `python3 -c '
import ctypes, glob, os, subprocess, time
ctypes.CDLL(None).prctl(36, 1)
rsync = subprocess.Popen("rsync -aP --bwlimit 100 master film".split(), start_new_session=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while not any(map(os.path.getsize, glob.glob(".film.*"))): time.sleep(0.05)
with open(f"/proc/{rsync.pid}/task/{rsync.pid}/children") as generator: os.kill(int(generator.read()), 9)
os.killpg(rsync.pid, 15)
while glob.glob(".film.*"): time.sleep(0.05)
time.sleep(2.5)'`)
	bed.Sync()
	require.True(t, b.Read("film") == goodText, "it was interrupted")
	require.Equal(t, 1, a.Status().Held)
	sh(t, a, `rsync -aP master film`)
	bed.Sync()
	require.True(t, b.Read("film") == b.Read("master"), "it was resumed")
	if testbed.AsUser() {
		return
	}
	a.Write("film", goodText)
	bed.Sync()
	offline(a)
	sh(t, a, `printf damage | dd of=`+a.Stored("master")+` bs=1 seek=600000 conv=notrunc; dd if=master iflag=nocache count=0; rsync -aP master film || true`)
	online(a)
	bed.Sync()
	require.True(t, b.Read("film") == goodText, "its sender could not read")
}

func TestAcceptTakesWhatWasStoredThroughAMapping(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	a.Write("samples", "........")
	bed.Sync()
	program := shell(t, a.Path("."), `exec python3 -c 'import mmap; f = open("samples", "r+b"); m = mmap.mmap(f.fileno(), 0); m[:3] = b"one"; m.flush(); m[5:] = b"two"; print(flush=True); input()'`)
	_, err := program.StdinPipe()
	require.NoError(t, err)
	stored, err := program.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, program.Start())
	defer func() { _, _ = program.Process.Kill(), program.Wait() }()
	_, err = stored.Read(make([]byte, 1))
	require.NoError(t, err)
	a.Run("accept", a.Path("samples")).OK()
	bed.Sync()
	require.Equal(t, "one..two", b.Read("samples"))
}

func TestAKilledProgramKeepsCommitsThatItNeverSynced(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "fill app.db delete")
	bed.Sync()
	sql(t, a, `killed app.db "pragma synchronous=off; insert into t values('kept', 0)"`)
	bed.Sync()
	require.Equal(t, "ok kept", sql(t, a, "rows app.db"))
	bed.Sync()
	require.Equal(t, "ok kept", sql(t, b, "rows app.db"))
}

func TestAProgramThatFailsAfterItsCommitsSyncsThem(t *testing.T) {
	need(t, "sqlite3", "python3")
	bed, a, b := pair(t)
	for mode := range journals {
		sql(t, a, "fill "+mode+".db "+mode+`; python3 -c 'import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript("insert into t values(1, 0); insert into t values(2, 0)"); os._exit(1)' `+mode+".db || true")
		bed.Sync()
		require.Equal(t, "ok 1 2", sql(t, b, "rows "+mode+".db"), mode)
	}
}

func TestACopiedDatabaseWaitsForItsJournalThoughItIsTouched(t *testing.T) {
	need(t, "sqlite3", "python3")
	bed, a, b := pair(t)
	sql(t, a, `fill $OUTSIDE/app.db delete; crash $OUTSIDE/app.db; python3 -c '
import os, shutil
for name in "app.db", "app.db-journal":
    shutil.copyfile(os.environ["OUTSIDE"] + "/" + name, name)
    open(name, "a").close()'`)
	bed.Sync()
	require.NotContains(t, contents(t, b), "app.db")
}

func TestAnEvictedDatabaseWithASpentLogGoesOnSyncing(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, `fill app.db wal; sqlite3 app.db '.filectrl persist_wal 1' 'insert into t values(1, 0)'; test -s app.db-wal`)
	bed.Sync()
	a.Run("evict", a.Path("app.db")).OK()
	sql(t, b, `sqlite3 app.db 'insert into t values(2, 0)'`)
	bed.Sync()
	require.Zero(t, a.Status().Held)
	require.Equal(t, "ok 1 2", sql(t, a, "rows app.db"))
}

func TestResolveLeavesAFileThatIsBeingWritten(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("doc", "old")
	bed.Sync()
	offline(a)
	a.Write("doc", "mine")
	b.Write("doc", "theirs")
	b.Wait()
	online(a)
	bed.Sync()
	open, err := os.OpenFile(a.Path("doc"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = open.WriteString(", and a day's work")
	require.NoError(t, err)
	require.Contains(t, a.Run("conflicts", "resolve", a.Path("doc"), "--keep", "copy").Stderr, "still writing")
	require.NoError(t, open.Close())
	require.Equal(t, "theirs, and a day's work", a.Read("doc"))
}
