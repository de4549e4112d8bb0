package process

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

func TestAnEndThatOneLookSawOutlastsTheParentsWait(t *testing.T) {
	table := NewTable()
	defer table.Free()
	table.stopListening()
	child := exec.Command("sh", "-c", "exit 3")
	require.NoError(t, child.Start())
	w, _ := table.Watch(vfs.Process(child.Process.Pid)).(*watch)
	defer w.Close()
	require.Eventually(t, func() bool { return w.Status().Code == 3 }, time.Minute, time.Millisecond)
	require.Error(t, child.Wait())
	table.mu.Lock()
	defer table.mu.Unlock()
	require.Equal(t, 3, w.announcedStatus().Code)
}

func TestAVigilKeepsAFailureThatTheKernelForgets(t *testing.T) {
	table := NewTable()
	defer table.Free()
	table.stopListening()
	child := exec.Command("sh", "-c", "exit 3")
	require.NoError(t, child.Start())
	locked := func(ask func() bool) bool {
		table.mu.Lock()
		defer table.mu.Unlock()
		return ask()
	}
	w, _ := table.Watch(vfs.Process(child.Process.Pid)).(*watch)
	defer w.Close()
	require.Eventually(t, func() bool { return w.Status().Code == 3 }, time.Minute, time.Millisecond)
	require.True(t, locked(func() bool { table.forgets, w.announced = true, nil; w.keepVigil(); return w.hasVigil }))
	require.Eventually(t, func() bool { return !locked(func() bool { return w.hasVigil }) }, time.Minute, time.Millisecond)
	require.Error(t, child.Wait())
	require.True(t, locked(func() bool { return w.announcedStatus() == finished.ExitedWith(3) }))
}
