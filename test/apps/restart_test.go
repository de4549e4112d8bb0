package apps

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// eachWayToStop gives a test a function that ends dev1's client, for it to start again.
func eachWayToStop(t *testing.T, test func(t *testing.T, bed *testbed.Bed, a testbed.Device, stop func())) {
	bed, a, _ := pair(t)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(signal.String(), func(t *testing.T) {
			sh(t, a, "rm -rf ./*")
			bed.Sync()
			test(t, bed, a, func() { bed.End(a.Name, signal) })
		})
	}
}

func TestAWorkingDirectoryAndAReaderOutlastTheClient(t *testing.T) {
	eachWayToStop(t, func(t *testing.T, bed *testbed.Bed, a testbed.Device, stop func()) {
		b := bed.Device(2)
		sh(t, b, "mkdir -p shots/010; cd shots/010; seq 1500000 >plate; echo old >scene; touch gone")
		bed.Sync()
		job := startSession(t, a, "bash", "echo answered")
		require.Equal(t, "old", job.do("mv shots cuts; cd cuts/010; ls -l >/dev/null; cat scene; exec 9<plate; read -u 9"))
		bed.Sync() // Or the move would undo the deletion below.
		stop()
		if strings.HasSuffix(t.Name(), syscall.SIGTERM.String()) && os.Geteuid() != 0 {
			bed.Restart(a.Name)
			a.Wait()
			require.Contains(t, job.do("cat new"), "not connected", "only root can mount a connection again")
			return
		}
		sh(t, b, "cd */010; echo newer >scene; rm gone; echo made >new")
		b.Wait()
		bed.Restart(a.Name)
		bed.Sync()
		require.Equal(t, sh(t, b, "seq 2 1500000 | cksum"), job.do("cksum <&9"))
		require.Equal(t, "6 newer made new plate scene", job.do("echo $(stat -c %s scene) $(cat scene new) *"))
		require.Empty(t, job.do("mkdir gone; echo frame >gone/out"))
		bed.Sync()
		require.Equal(t, "frame\n", b.Read("cuts/010/gone/out"))
	})
}

func TestAReaderOfItsDevicesOwnSaveOutlastsACrash(t *testing.T) {
	bed, a, _ := pair(t)
	job := startLocker(t, a)
	job.do(`fd = os.open("own", os.O_CREAT | os.O_WRONLY); os.write(fd, b"whole"); os.close(fd)`)
	a.Wait()
	job.do(`fd = os.open("own", os.O_RDONLY)`)
	bed.End(a.Name, syscall.SIGKILL)
	bed.Restart(a.Name)
	a.Wait()
	require.Equal(t, "5", job.do(`print(ctypes.CDLL(None).read(fd, ctypes.create_string_buffer(9), 9))`))
}

func TestAVolumeOutlastsTheClient(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	eachWayToStop(t, func(t *testing.T, bed *testbed.Bed, a testbed.Device, stop func()) {
		job := startSession(t, a, "unshare --mount bash", "echo answered")
		require.Empty(t, job.do(`mkdir scratch; mount --bind . $OUTSIDE; cd /; mount -t tmpfs own $OUTSIDE/scratch; echo private >$OUTSIDE/scratch/f`))
		a.Wait()
		stop()
		bed.Restart(a.Name)
		a.Wait()
		require.Equal(t, "private", job.do(`echo frame >$OUTSIDE/out; cat $OUTSIDE/scratch/f`))
		bed.Sync()
		require.Equal(t, "frame\n", bed.Device(2).Read("out"))
	})
}

func TestAWriteThatSpansARestartIsWholeAndHeld(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "for f in replaced appended idle; do echo old >$f; done")
	bed.Sync()
	job := startLocker(t, a)
	job.do(`files = [open(name, mode, 0) for name, mode in [("new", "wb"), ("replaced", "wb"), ("appended", "ab"), ("idle", "ab")]]`)
	job.do(`for f in files[:3]: f.write(b"first ")`)
	bed.End(a.Name, syscall.SIGHUP)
	_, err := fmt.Fprintln(job.input, `for f in files: f.write(b"second\n"); os.fsync(f); f.close()`)
	require.NoError(t, err)
	bed.Restart(a.Name)
	require.Empty(t, job.do(""))
	bed.Sync()
	require.Equal(t, "appended:old\nidle:old\nreplaced:old", sh(t, b, "grep '' *"))
	require.Equal(t, 4, a.Status().Held)

	a.Run("accept", a.Path(".")).OK()
	bed.Sync()
	require.Equal(t, "appended:old\nappended:first second\nidle:old\nidle:second\nnew:first second\nreplaced:first second", sh(t, b, "grep '' *"))
	require.Equal(t, "shared/new: synced\n", a.Run("status", a.Path("new")).OK())
}

func TestAWriterCanStartTheNextClient(t *testing.T) {
	bed, a, _ := pair(t)
	if sh(t, a, "(echo 6.9; uname -r) | sort -V | sed -n 1p") != "6.9" {
		t.Skip("it needs Linux 6.9")
	}
	job := startLocker(t, a)
	job.do(`import subprocess; os.unsetenv("PWD"); os.unsetenv("OLDPWD"); f = open("out", "wb", 0); f.write(b"first ")`)
	bed.End(a.Name, syscall.SIGHUP)
	var client int
	directory := "None"   // Its parent's, in the mount.
	if testbed.AsUser() { // Its launcher is a script, whose shell would wait for the mount.
		directory = `"/"`
	}
	_, err := fmt.Sscan(job.do(fmt.Sprintf(`client = subprocess.Popen([%q, "device", "--state", %q], cwd=%s, stdout=f, stderr=subprocess.DEVNULL); print(client.pid)`, testbed.Program, a.State, directory)), &client)
	require.NoError(t, err)
	process, _ := os.FindProcess(client)
	t.Cleanup(func() { _ = process.Kill() })
	a.Wait()
	require.Equal(t, "0", job.do(`client.send_signal(1); print(client.wait())`))
	bed.Restart(a.Name)
	require.Empty(t, job.do(`f.write(b"second"); f.close()`))
	require.Equal(t, "first second", sh(t, a, "cat out"))
}

func TestNoHalfFileGetsOutThroughARestart(t *testing.T) {
	eachWayToStop(t, func(t *testing.T, bed *testbed.Bed, a testbed.Device, stop func()) {
		sh(t, a, "echo whole >replaced; echo whole >appended")
		bed.Sync()
		job := startSession(t, a, "bash", "echo answered")
		job.do(`mkfifo $OUTSIDE/{1,2,3}; produce() { echo half; cat $OUTSIDE/$1; kill -9 $BASHPID; }
			produce 1 | cat >new & produce 2 | cat >replaced & produce 3 | cat >>appended &`)
		eventually(t, "the halves are written", func() bool { return sh(t, a, "find . -type f -printf '%s\n' | sort | xargs") == "11 5 5" })
		stop()
		job.do(": >$OUTSIDE/1; echo more >$OUTSIDE/2; echo more >$OUTSIDE/3")
		bed.Restart(a.Name)
		job.do("wait")
		bed.Sync()
		require.Equal(t, "appended:whole\nreplaced:whole", sh(t, bed.Device(2), "grep '' *"))
	})
}

func TestAWriterThatMayHaveLostAWriteGoesNoFurther(t *testing.T) {
	bed, a, _ := pair(t)
	job := startSession(t, a, "bash", "echo answered")
	job.do("exec 9>out; echo first >&9")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGHUP} {
		bed.End(a.Name, signal)
		bed.Restart(a.Name)
		a.Wait()
		require.Contains(t, job.do("echo second >&9"), "write error")
	}
}

func TestAProgramThatHasLostItsLocksOnBytesWritesNoMore(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "echo old >data; echo old >log")
	a.Wait()
	job := startLocker(t, a)
	require.Equal(t, "ok", job.do(`data, log = rw("data"), rw("log"); print(take("posix", data, size=1))`))
	bed.End(a.Name, syscall.SIGTERM)
	bed.Restart(a.Name)
	a.Wait()
	require.Equal(t, "-1 -1", job.do(`print(*(ctypes.CDLL(None).write(fd, b"new", 3) for fd in (data, log)))`))
	require.Equal(t, "old\nold", sh(t, a, "cat data log"))
}

func TestALockOnBytesOutlastsAHandover(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "echo old >data")
	a.Wait()
	job, rival := startLocker(t, a), startLocker(t, a)
	require.Equal(t, "ok", job.do(`data = rw("data"); print(take("posix", data, size=1))`))
	for range 2 {
		bed.End(a.Name, syscall.SIGHUP)
		bed.Restart(a.Name)
		require.Equal(t, "EAGAIN", rival.try("posix", "data"))
		require.Equal(t, "b'old'", job.do(`print(os.pread(data, 3, 0))`))
	}
	job.do("os.close(data)")
	require.Equal(t, "ok", rival.try("posix", "data"))
}

const addRows = `def add(rows): db.execute("begin immediate"); [db.execute("insert into t values (randomblob(3000))") for _ in range(rows)]`

// orError makes a statement print its error.
func orError(statement string) string {
	return fmt.Sprintf("exec(%q)", "try: "+statement+"\nexcept Exception as e: print(e)")
}

func TestADatabasesProgramsGoOnThroughAHandover(t *testing.T) {
	need(t, "sqlite3")
	for _, mode := range []string{"wal", "delete", "truncate", "persist"} {
		t.Run(mode, func(t *testing.T) {
			bed, a, b := pair(t)
			first, second := startLocker(t, a), startLocker(t, a)
			for _, job := range []*session{first, second} {
				job.do(fmt.Sprintf(`import sqlite3; db = sqlite3.connect("db", isolation_level=None, timeout=0); db.executescript("pragma journal_mode=%s; pragma cache_size=5; create table if not exists t(x)")`, mode))
				job.do(addRows)
			}
			handOver := func() {
				bed.End(a.Name, syscall.SIGHUP)
				bed.Restart(a.Name)
			}
			const count = `print(*db.execute("select count(*) from t").fetchone())`
			require.Empty(t, first.do(`add(10); db.commit()`))
			handOver()
			require.Empty(t, second.do(`add(10); db.commit()`))
			require.Empty(t, first.do(`add(200)`)) // That spills.
			handOver()
			require.Contains(t, second.do(orError(`add(1)`)), "locked")
			bed.Sync()
			require.Contains(t, []string{"none", "ok 0", "ok 10", "ok 20"}, sh(t, b, `[ -s db ] && echo $(sqlite3 db 'pragma integrity_check; select count(*) from t') || echo none`))
			require.Empty(t, first.do(`db.commit(); add(100)`))
			handOver()
			require.Empty(t, first.do(`db.rollback()`))
			handOver()
			for _, job := range []*session{first, second} {
				require.Equal(t, "220", job.do(count+"; db.close()"))
			}
			bed.Sync()
			require.Equal(t, "ok\n220", sh(t, b, "sqlite3 db 'pragma integrity_check; select count(*) from t'"))
			status := a.Status()
			require.Zero(t, status.Held+status.Quarantined+status.Conflicts)
		})
	}
}

func TestADatabaseWhoseWriterIsKilledAfterAHandoverIsHeld(t *testing.T) {
	need(t, "sqlite3")
	for _, mode := range []string{"delete", "off"} {
		t.Run(mode, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, "sqlite3 db 'create table t(x); insert into t values (1)'")
			bed.Sync()
			job := startLocker(t, a)
			job.do(fmt.Sprintf(`import sqlite3; db = sqlite3.connect("db", isolation_level=None); db.executescript("pragma journal_mode=%s; pragma cache_size=5")`, mode))
			job.do(addRows)
			job.do("add(100)")
			bed.End(a.Name, syscall.SIGHUP)
			bed.Restart(a.Name)
			require.Empty(t, job.do(`db.execute("update t set x = randomblob(2000)")`))
			require.NoError(t, job.cmd.Process.Kill())
			eventually(t, "its lock has gone", func() bool { return startLocker(t, a).do(`print(holder(ro("db")))`) == "0" })
			bed.Sync()
			require.Equal(t, 1, a.Status().Held)
			require.Equal(t, "ok\n1", sh(t, b, "sqlite3 db 'pragma integrity_check; select * from t'"))
		})
	}
}

// busyWriter commits until its input ends, and prints how often.
const busyWriter = `
import select, sqlite3, sys
db, commits = sqlite3.connect("db", timeout=60), 0
db.executescript(sys.argv[1])
while not select.select([sys.stdin], [], [], 0.002)[0]:
    db.execute("begin immediate"); db.executemany("insert into t values (randomblob(2000))", [()] * 5); db.commit()
    commits += 1
db.close()
print(commits)
`

func TestBusyWritersOfADatabaseLoseNothingInHandovers(t *testing.T) {
	need(t, "sqlite3")
	for _, pragmas := range []string{"journal_mode=wal", "journal_mode=wal; pragma synchronous=off; pragma wal_autocheckpoint=20", "journal_mode=delete", "synchronous=off"} {
		t.Run(pragmas, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, "sqlite3 db 'pragma "+pragmas+"; create table t(x)'")
			var inputs []io.Closer
			var outputs [2]strings.Builder
			var writers []*exec.Cmd
			for i := range outputs {
				writer := shell(t, a.Path("."), fmt.Sprintf("exec /usr/bin/python3 -c '%s' 'pragma %s'", busyWriter, pragmas))
				input, err := writer.StdinPipe()
				writer.Stdout, writer.Stderr = &outputs[i], &outputs[i]
				require.NoError(t, errors.Join(err, writer.Start()))
				inputs, writers = append(inputs, input), append(writers, writer)
			}
			for range 8 {
				time.Sleep(200 * time.Millisecond)
				bed.End(a.Name, syscall.SIGHUP)
				bed.Restart(a.Name)
			}
			rows := 0
			for i, writer := range writers {
				require.NoError(t, errors.Join(inputs[i].Close(), writer.Wait()), &outputs[i])
				commits, _ := strconv.Atoi(strings.TrimSpace(outputs[i].String()))
				rows += 5 * commits
			}
			bed.Sync()
			require.Equal(t, fmt.Sprint("ok\n", rows), sh(t, b, "sqlite3 db 'pragma integrity_check; select count(*) from t'"), a.Status())
			require.Zero(t, a.Status().Quarantined, a.Run("quarantine", "list").Stdout)
		})
	}
}

func TestAProgramThatHasAnOlderRevisionOfADatabaseDoesNotGoOnThroughAHandover(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sh(t, b, "sqlite3 db 'create table t(x)'")
	bed.Sync()
	job := startLocker(t, a)
	job.do(`import sqlite3; db = sqlite3.connect("db", isolation_level=None); db.execute("select * from t").fetchall()`)
	sh(t, b, "sqlite3 db 'insert into t values (1)'")
	bed.Sync()
	bed.End(a.Name, syscall.SIGHUP)
	bed.Restart(a.Name)
	require.Regexp(t, "I/O error|locked", job.do(orError(`db.execute("insert into t values (2)")`)))
	require.Equal(t, "ok\n1", sh(t, a, "sqlite3 db 'pragma integrity_check; select * from t'"))
}

func TestAWaitForALockOutlastsARestart(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "touch f")
	a.Wait()
	first, second := startLocker(t, a), startLocker(t, a)
	require.Equal(t, "ok", first.take("flock", "f"))
	second.begin(`print(take("flock", rw("f"), wait=True))`)
	bed.End(a.Name, syscall.SIGHUP)
	bed.Restart(a.Name)
	require.Equal(t, "EAGAIN", startLocker(t, a).try("flock", "f"))
	first.do("os.close(fd)")
	require.Equal(t, "ok", second.do(""))
}
