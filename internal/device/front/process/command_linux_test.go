package process

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

func TestArgumentsThatAreMerelySlowToComeAreAwaited(t *testing.T) {
	require.Equal(t, "git", unlessStuck(func() string {
		time.Sleep(argumentPatience * 3 / 2)
		return "git"
	}))
}

func TestArgumentsThatCouldNotBeReadAreUnknownAndAskedForAgain(t *testing.T) {
	table := newTable(t)
	git := exec.Command("git", "hash-object", "--stdin")
	input, err := git.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, git.Start())
	defer func() { require.NoError(t, errors.Join(input.Close(), git.Wait())) }()
	watch := table.Watch(vfs.Process(git.Process.Pid))
	defer watch.Close()
	require.Eventually(t, func() bool { return argumentsOf(vfs.Process(git.Process.Pid)) != "" }, time.Minute, time.Millisecond)
	table.Describe(vfs.Process(git.Process.Pid)) // So that its stat is open.

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	starved := watch.Status().Command
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.True(t, habits.Unstashes(starved.Verb), "it may be any verb")
	require.Equal(t, "hash-object", watch.Status().Command.Verb)
}
