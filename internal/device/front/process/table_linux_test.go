package process

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

func newTable(t *testing.T) *Table {
	t.Helper()
	table := NewTable()
	t.Cleanup(table.Free)
	return table
}

// start runs a script that waits for the end of its input.
func start(t *testing.T, script string) (child *exec.Cmd, id vfs.Process, proceed func() error) {
	t.Helper()
	child = exec.Command("sh", "-c", "read line; "+script)
	input, err := child.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _, _ = input.Close(), child.Wait() })
	return child, vfs.Process(child.Process.Pid), input.Close
}

func awaitZombie(t *testing.T, id vfs.Process) {
	t.Helper()
	for unix.Waitid(unix.P_PID, int(id), new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR { //nolint:errorlint // A bare errno.
	}
}

func TestParseStatReadsPastAnyName(t *testing.T) {
	line := "7 (a) S (b c) R 1 2 3 4 5 1092 0 0 0 0 20 3 0 0 0 0 6 0 99 " + strings.Repeat("0 ", 10) + "4096 2 " + strings.Repeat("0 ", 17) + "134\n"
	stat, ok := parseStat([]byte(line))
	require.True(t, ok)
	require.Equal(t, threadStat{
		name: "a) S (b c", state: 'R', parent: 1, group: 2, session: 3, hasTerminal: true, exiting: true, forked: true, signalled: true,
		cpu: 230 * time.Millisecond, threads: 6, started: 99, catches: 2, ignores: 4096, status: 134,
	}, stat)
	require.Equal(t, finished.KilledBy(6), ended(stat.status))
	_, ok = parseStat(nil)
	require.False(t, ok)
}

func TestThreadsBelongToTheirProcess(t *testing.T) {
	table := newTable(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	closers := make(chan vfs.Closer)
	go func() { closers <- table.Closer(uint32(unix.Gettid())) }()
	closer := <-closers
	require.Equal(t, vfs.Process(os.Getpid()), closer.Process)
	require.Equal(t, finished.Running, closer.Status.State)
	require.Equal(t, vfs.Process(os.Getpid()), table.Owner(uint32(unix.Gettid())))
	require.Equal(t, finished.Unknown, table.Closer(0).Status.State)
}

func TestAWatchFollowsAProcessToItsEnd(t *testing.T) {
	for script, want := range map[string]finished.Status{
		"exit 0": finished.ExitedWith(0), "exit 143": finished.ExitedWith(143), "kill -9 $$": finished.KilledBy(finished.Kill),
	} {
		table, before := newTable(t), StartedIn(0)
		child, id, proceed := start(t, script)
		watch := table.Watch(id)
		require.Equal(t, finished.Running, watch.Status().State)
		info, alive := table.Describe(id)
		require.True(t, alive)
		require.Equal(t, vfs.Process(os.Getpid()), info.Parent)
		require.LessOrEqual(t, before, info.Started)
		require.LessOrEqual(t, info.Started, StartedIn(0))

		require.NoError(t, proceed())
		awaitZombie(t, id)
		zombie := watch.Status()
		zombie.Parent, want.Command = 0, zombie.Command
		require.True(t, want.Command.IsShell())
		require.Equal(t, want, zombie)
		_ = child.Wait()
		if !KeepsStatus() {
			want = finished.Status{State: finished.Unknown, Command: want.Command}
		}
		require.Equal(t, want, watch.Status())
		_, alive = table.Describe(id)
		require.False(t, alive)
		watch.Close()
	}
}

func TestAProcessThatIsJustEndingNeverSeemsToSucceed(t *testing.T) {
	table := newTable(t)
	for range 100 {
		for script, want := range map[string]finished.Status{"exit 3": finished.ExitedWith(3), "kill -9 $$": finished.KilledBy(finished.Kill)} {
			child, id, proceed := start(t, script)
			watch := table.Watch(id)
			require.NoError(t, proceed())
			var status finished.Status
			for status.State == finished.Running {
				status = watch.Status()
			}
			status.Parent, status.Command = 0, finished.Command{}
			require.Equal(t, want, status)
			_ = child.Wait()
			watch.Close()
		}
	}
}

func TestProcessesAreSeenWithNoDescriptorLeft(t *testing.T) {
	table := newTable(t)
	table.Describe(vfs.Process(os.Getpid()))
	var ids []vfs.Process
	var children []*exec.Cmd
	for range 3 * spareDescriptors {
		child, id, _ := start(t, "")
		ids, children = append(ids, id), append(children, child)
	}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	for i, id := range ids {
		for fd, err := unix.Dup(0); err == nil; fd, err = unix.Dup(0) {
			defer unix.Close(fd)
		}
		info, _ := table.Describe(id)
		require.NotZero(t, info.Stamp)
		require.NoError(t, children[i].Process.Kill())
		awaitZombie(t, id)
		require.Equal(t, finished.Killed, table.Closer(uint32(id)).Status.State)
	}
	empty := newTable(t)
	require.Equal(t, finished.Unknown, empty.Closer(uint32(ids[0])).Status.State)
	info, alive := empty.Describe(ids[0])
	require.True(t, alive)
	require.Zero(t, info)
}

func TestOtherUsersProgramsAreListedIfTheyMayEnter(t *testing.T) {
	other := vfs.Process(1)
	if os.Geteuid() == 0 {
		child := exec.Command("sleep", "600")
		child.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		require.NoError(t, child.Start())
		defer func() { _, _ = child.Process.Kill(), child.Wait() }()
		other = vfs.Process(child.Process.Pid)
		require.Eventually(t, func() bool { return argumentsOf(other) != "" }, time.Minute, time.Millisecond)
	}
	table := newTable(t)
	table.HasOtherUsers = true
	require.Contains(t, table.Running(), other)
}
