package apps

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

// locker is a process of its own. take and its kin return "ok", or the name of an error.
const locker = `
import ctypes, errno, fcntl, os, signal, struct, sys
from fcntl import F_RDLCK as SH, F_WRLCK as EX, F_UNLCK as UN
def take(kind, fd, mode=EX, wait=False, start=0, size=0):
    try:
        if kind == "flock":
            fcntl.flock(fd, {SH: fcntl.LOCK_SH, EX: fcntl.LOCK_EX, UN: fcntl.LOCK_UN}[mode] | (0 if wait else fcntl.LOCK_NB))
        else:
            command = {"posix": fcntl.F_SETLK, "ofd": fcntl.F_OFD_SETLK}[kind] + wait
            fcntl.fcntl(fd, command, struct.pack("hhqqi", mode, 0, start, size, 0))
        return "ok"
    except OSError as e:
        return errno.errorcode[e.errno]
def holder(fd):
    return struct.unpack("hhqqi", fcntl.fcntl(fd, fcntl.F_GETLK, struct.pack("hhqqi", EX, 0, 0, 0, 0)))[4]
def rw(name): return os.open(name, os.O_RDWR)
def ro(name): return os.open(name, os.O_RDONLY)
def alarmed(*_): raise OSError(errno.EINTR, "")
signal.signal(signal.SIGALRM, alarmed)
ctypes.CDLL(None).prctl(4, 1)  # Dumpable, so that the test can see where it waits.
for line in sys.stdin: exec(line)
`

func startLocker(t *testing.T, d testbed.Device) *session {
	script := filepath.Join(t.TempDir(), "locker.py")
	require.NoError(t, os.WriteFile(script, []byte(locker), 0o644))
	return startSession(t, d, "/usr/bin/python3 -u "+script, `print("answered")`)
}

// take opens a file afresh as fd, and asks for a lock.
func (s *session) take(kind, name string) string {
	return s.do(fmt.Sprintf("fd = rw(%q); print(take(%q, fd))", name, kind))
}

// try is take, and then closes the file.
func (s *session) try(kind, name string) string {
	defer s.do("os.close(fd)")
	return s.take(kind, name)
}

// begin sends a command, and returns once the process is waiting for the mount.
func (s *session) begin(command string) {
	_, err := fmt.Fprintln(s.input, `print("answered"); `+command)
	require.NoError(s.t, err)
	require.True(s.t, s.output.Scan())
	eventually(s.t, "the program waits", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", s.cmd.Process.Pid))
		var number int
		_, _ = fmt.Sscan(string(call), &number)
		return number == unix.SYS_FLOCK || number == unix.SYS_FCNTL
	})
}

func eachKindOfLock(t *testing.T, test func(t *testing.T, bed *testbed.Bed, kind string, first, second *session)) {
	bed, a, _ := pair(t)
	for _, kind := range []string{"flock", "posix", "ofd"} {
		t.Run(kind, func(t *testing.T) {
			sh(t, a, "rm -rf ./*; echo one > f; echo other > other")
			bed.Sync()
			test(t, bed, kind, startLocker(t, a), startLocker(t, a))
		})
	}
}

func TestLocksOutlastRevisions(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, bed *testbed.Bed, kind string, first, second *session) {
		early := startLocker(t, bed.Device(1))
		early.do(`fd = rw("f")`)
		require.Equal(t, "ok", first.take(kind, "f"))
		name := "f"
		for _, change := range []string{"echo two >> f", "echo three > f", "echo four > f.tmp; mv f.tmp f", "mv f g", "echo five >> g"} {
			want := sh(t, bed.Device(2), change+"; cat [fg]")
			bed.Sync()
			name = sh(t, bed.Device(1), "ls [fg]")
			require.Equal(t, want, sh(t, bed.Device(1), "cat "+name), "a lock holds no revision back")
			require.Equal(t, "EAGAIN", second.try(kind, name), change)
			require.Equal(t, "ok", second.try(kind, "other"))
		}
		first.do(fmt.Sprintf("os.close(ro(%q))", name))
		require.Equal(t, "EAGAIN", second.try(kind, name), "its holder only looked at the new revision")

		second.begin(fmt.Sprintf("print(take(%q, rw(%q), wait=True))", kind, name))
		first.do("os.close(fd)")
		require.Equal(t, "ok", second.do(""))
		require.Equal(t, "EAGAIN", early.do(fmt.Sprintf("print(take(%q, fd))", kind)), "it opened the first revision, and locks only now")
	})
}

func TestALockStaysWithAFileThatIsReplacedOrMovedHere(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, bed *testbed.Bed, kind string, first, second *session) {
		require.Equal(t, "ok", first.take(kind, "f"))
		bed.Device(2).Write("f", "two")
		bed.Sync()
		sh(t, bed.Device(1), "mv f moved; echo new > f; cp moved copy")
		require.Equal(t, "EAGAIN", second.try(kind, "moved"))
		require.Equal(t, "ok", second.try(kind, "f"))
		require.Equal(t, "ok", second.try(kind, "copy"))
		sh(t, bed.Device(1), "mv copy moved")
		require.Equal(t, "ok", second.try(kind, "moved"))
	})
}

func TestLocksEndWithTheirHolders(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, _ *testbed.Bed, kind string, first, second *session) {
		for range 200 { // The next request follows each close at once.
			require.Equal(t, "ok", first.do(fmt.Sprintf(`fd = ro("f"); print(take(%q, fd, SH)); os.close(fd)`, kind)))
			require.Equal(t, "ok", second.try(kind, "f"))
		}
		require.Equal(t, "ok", first.take(kind, "f"))
		first.do(`os.close(ro("f"))`)
		require.Equal(t, kind == "posix", second.try(kind, "f") == "ok", "closing another descriptor")

		first.do(fmt.Sprintf("take(%q, fd)", kind))
		second.begin(fmt.Sprintf(`print(take(%q, rw("f"), wait=True))`, kind))
		require.NoError(t, first.cmd.Process.Kill())
		require.Equal(t, "ok", second.do(""))
	})
}

func TestASignalEndsTheWaitForALock(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, bed *testbed.Bed, kind string, first, second *session) {
		require.Equal(t, "ok", first.take(kind, "f"))
		wait := fmt.Sprintf(`print(take(%q, rw("f"), wait=True))`, kind)
		require.Equal(t, "EINTR", second.do("signal.setitimer(signal.ITIMER_REAL, 0.1); "+wait))
		doomed := startLocker(t, bed.Device(1))
		doomed.begin(wait)
		require.NoError(t, doomed.cmd.Process.Kill())
		require.Error(t, doomed.cmd.Wait())
		first.do("os.close(fd)")
		require.Equal(t, "ok", first.try(kind, "f"), "neither got the lock afterwards")
	})
}

func TestADeadlockOfTwoProcessesIsRefused(t *testing.T) {
	_, a, _ := pair(t)
	sh(t, a, "touch f g")
	first, second := startLocker(t, a), startLocker(t, a)
	require.Equal(t, "ok", first.take("posix", "f"))
	require.Equal(t, "ok", second.take("posix", "g"))
	require.Equal(t, fmt.Sprint(first.cmd.Process.Pid), second.do(`print(holder(rw("f")))`))
	// Whichever asks last is refused, and lets the other through.
	ask := `print(take("posix", rw(%q), wait=True)); os.close(fd)`
	first.begin(fmt.Sprintf(ask, "g"))
	require.ElementsMatch(t, []string{"ok", "EDEADLOCK"}, []string{second.do(fmt.Sprintf(ask, "f")), first.do("")})
}

// requireUnlessHidden expects the known wrong answer if programs are hidden from the client.
func requireUnlessHidden(t *testing.T, right, wrong, got string) {
	t.Helper()
	if !testbed.AsUser() {
		require.Equal(t, right, got)
		return
	}
	var fault error
	if got != right {
		fault = errors.New("the answer was " + got)
	}
	known.Fails(t, "the answer was "+wrong, fault)
}

func TestLocksOfOpenFilesAreInNoDeadlock(t *testing.T) {
	_, a, _ := pair(t)
	sh(t, a, "touch f")
	first, second := startLocker(t, a), startLocker(t, a)
	require.Equal(t, "ok", first.do(`f = rw("f"); print(take("ofd", f, size=1))`))
	require.Equal(t, "ok", second.do(`f = rw("f"); print(take("ofd", f, start=1, size=1))`))
	// A signal's handler stands for the other thread that lets go.
	first.do(`signal.signal(signal.SIGALRM, lambda *_: take("ofd", f, UN, size=1))`)
	first.begin(`print(take("ofd", f, wait=True, start=1, size=1))`)
	time.AfterFunc(time.Second, func() { _ = first.cmd.Process.Signal(unix.SIGALRM) })
	requireUnlessHidden(t, "ok", "EDEADLOCK", second.do(`print(take("ofd", f, wait=True, size=1))`))
}

func TestAChildKeepsOnlyTheReadLocksOfOpenFiles(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, bed *testbed.Bed, kind string, first, second *session) {
		const fork = `child = os.fork() or (os.close(1), os.close(2), signal.pause(), os._exit(0)); print(child)`
		require.Equal(t, "ok", first.do(fmt.Sprintf(`fd = ro("f"); print(take(%q, fd, SH))`, kind)))
		child, err := strconv.Atoi(first.do(fork))
		require.NoError(t, err)
		defer unix.Kill(child, unix.SIGKILL) //nolint:errcheck // It may have ended.
		require.Equal(t, "EAGAIN", second.try(kind, "f"))
		if kind == "posix" && testbed.AsUser() { // A waiter would hang.
			require.NoError(t, first.cmd.Process.Kill())
			_, err = first.cmd.Process.Wait()
			require.NoError(t, err)
			requireUnlessHidden(t, "ok", "EAGAIN", second.try(kind, "f"))
			return
		}
		second.begin(fmt.Sprintf(`print(take(%q, rw("f"), wait=True))`, kind))
		require.NoError(t, first.cmd.Process.Kill())
		if kind != "posix" {
			_, err = first.cmd.Process.Wait()
			require.NoError(t, err)
			require.Equal(t, "EAGAIN", startLocker(t, bed.Device(1)).try(kind, "f"))
			require.NoError(t, unix.Kill(child, unix.SIGKILL))
		}
		require.Equal(t, "ok", second.do(""))
	})
}

func TestALockOnAWholeFileOutlastsTheClient(t *testing.T) {
	eachKindOfLock(t, func(t *testing.T, bed *testbed.Bed, kind string, first, _ *session) {
		d := bed.Device(1)
		sh(t, d, "touch released part")
		require.Equal(t, "ok ok", first.do(fmt.Sprintf(`r = rw("released"); print(take(%q, r), take(%[1]q, r, UN))`, kind)))
		require.Equal(t, "ok", first.do(`print(take("posix", rw("part"), size=1))`))
		require.Equal(t, "ok", first.take(kind, "f"))
		var next *session
		for _, stop := range []func(string){bed.Kill, bed.Shutdown} {
			stop(d.Name)
			bed.Restart(d.Name)
			d.Wait()
			next = startLocker(t, d)
			requireUnlessHidden(t, "EAGAIN", "ok", next.try(kind, "f"))
			require.Equal(t, "ok", next.try(kind, "released"))
			require.Equal(t, "ok", next.try("posix", "part"))
		}
		if testbed.AsUser() {
			return // No lock is left to wait for.
		}
		next.begin(fmt.Sprintf(`print(take(%q, rw("f"), wait=True))`, kind))
		first.do("os.closerange(fd, fd+1)")
		require.Equal(t, "ok", next.do(""))
	})
}

func TestAShellKeepsItsFlockThroughARestart(t *testing.T) {
	bed, a, _ := pair(t)
	shell := startSession(t, a, "bash", "echo answered")
	shell.do("exec 9>job; flock 9")
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	requireUnlessHidden(t, "taken", "free", sh(t, a, "flock -n job echo free || echo taken"))
	shell.do("exec 9>&-")
	require.Equal(t, "free", sh(t, a, "flock -n job echo free || echo taken"))
}

func TestALockOnADirectoryOutlastsTheClient(t *testing.T) {
	bed, a, _ := pair(t)
	startSession(t, a, "bash", "echo answered").do("mkdir jobs; exec 9<jobs; flock 9")
	require.Equal(t, "taken", sh(t, a, "flock -n jobs echo free || echo taken"))
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	var fault error
	if sh(t, a, "flock -n jobs echo free || echo taken") != "taken" {
		fault = errors.New("a second holder got in")
	}
	known.Fails(t, "a second holder", fault)
}

func TestLocksKeepACounterWhole(t *testing.T) {
	_, a, _ := pair(t)
	require.Equal(t, "400", sh(t, a, `echo 0 > count
		for p in $(seq 8); do (for i in $(seq 50); do flock count sh -c 'n=$(cat count); echo $((n+1)) > count'; done) & done
		wait; cat count`))
}

// Every answer must be the one that the kernel gives for a disk.
func TestLocksAnswerAsOnADisk(t *testing.T) {
	_, a, _ := pair(t)
	play := func(path string) (answers []string) {
		require.NoError(t, os.WriteFile(path, nil, 0o644))
		random, fds := rand.New(rand.NewPCG(1, 2)), make([]int, 4)
		reopen := func(i int) {
			var err error
			fds[i], err = unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
		}
		for i := range fds {
			reopen(i)
			defer func() { _ = unix.Close(fds[i]) }()
		}
		for range 5000 {
			i, mode := random.IntN(len(fds)), random.IntN(3)
			lock := unix.Flock_t{Type: []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[mode], Start: random.Int64N(30), Len: random.Int64N(8)}
			var answer any
			switch step := random.IntN(20); {
			case step == 0:
				answer = unix.Close(fds[i])
				reopen(i)
			case step < 5:
				answer = unix.Flock(fds[i], []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[mode]|unix.LOCK_NB)
			case step < 10 && lock.Type != unix.F_UNLCK:
				require.NoError(t, unix.FcntlFlock(uintptr(fds[i]), unix.F_OFD_GETLK, &lock))
				answer = lock.Type == unix.F_UNLCK
			default:
				answer = unix.FcntlFlock(uintptr(fds[i]), unix.F_OFD_SETLK, &lock)
			}
			answers = append(answers, fmt.Sprint(answer))
		}
		return answers
	}
	testbed.WithoutForks(func() { require.Equal(t, play(filepath.Join(t.TempDir(), "f")), play(a.Path("f"))) })
}
