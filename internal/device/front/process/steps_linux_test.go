package process

import (
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

type script struct {
	followed
	t     *testing.T
	input io.WriteCloser
}

// startFeeder returns once the script's first step, which must be sed, has been seen.
func startFeeder(t *testing.T, text string) script {
	table := NewTable()
	t.Cleanup(table.Free)
	shell := exec.CommandContext(t.Context(), "sh", "-c", text)
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() })
	table.mu.Lock()
	w := table.watch(vfs.Process(shell.Process.Pid))
	w.noteFeeding("pipe")
	s := script{w.follow(), t, input}
	table.mu.Unlock()
	t.Cleanup(w.Close)
	s.await(func() bool { return w.step != nil && w.step.command.Name == "sed" && !w.step.forked })
	return s
}

func (s script) await(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		s.table.mu.Lock()
		defer s.table.mu.Unlock()
		return condition()
	}, time.Minute, time.Millisecond)
}

func (s script) sendLine() {
	_, err := io.WriteString(s.input, "\n")
	require.NoError(s.t, err)
}

func TestAStepThatIsCollectedJustAfterItWasListedStillCounts(t *testing.T) {
	s := startFeeder(t, "sed q3; read line; exit 1")
	defer s.Close()
	var listed []vfs.Process
	s.await(func() bool { listed = s.table.childrenOf(s.id); return true })
	s.sendLine()
	s.await(func() bool { return s.step.isReaped() })
	s.await(func() bool { s.findStep(listed); return true })
	s.sendLine()
	s.await(func() bool { return s.status().State != finished.Running })
	require.True(t, s.Status().FailedStep)
}

func TestAScriptThatAwaitsItsStepIsLeftAloneUntilThatEnds(t *testing.T) {
	s := startFeeder(t, "sed q; head -n 1; exit")
	defer s.Close()
	s.await(func() bool { return s.pause > 8*stepLook })
	s.sendLine()
	s.await(func() bool { return s.step.command.Name == "head" })
}

func TestAScriptThatNoFileDependsOnIsNotLookedAt(t *testing.T) {
	s := startFeeder(t, "sed q; read line")
	s.Close()
	s.sendLine()
	s.await(func() bool { return !s.isFollowed })
	require.Equal(t, finished.Running, s.Status().State)
}

func TestABellRingsWhenAProgramEnds(t *testing.T) {
	s := startFeeder(t, "sed q; exit")
	defer s.Close()
	require.False(t, newBell(s.pidfd).await(time.Now().Add(time.Millisecond)))
	ends := newBell(s.pidfd)
	s.sendLine()
	require.True(t, ends.await(time.Now().Add(time.Minute)))
}
