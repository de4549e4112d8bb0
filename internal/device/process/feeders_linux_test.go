package process

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/finished"
	"vouch/internal/device/vfs"
)

func TestAParentIsFoundToWriteItsChildsInputThoughItHasManyFilesOpen(t *testing.T) {
	for range 2 * lowDescriptors {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
	}
	child := exec.CommandContext(t.Context(), "sleep", "60")
	input, err := child.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	table := NewTable()
	defer table.Free()
	watch := table.Watch(vfs.Process(child.Process.Pid))
	defer watch.Close()

	parent := watch.Feeders()[finished.ID(os.Getpid())]
	require.NotNil(t, parent)
	defer parent.Close()
	require.True(t, watch.IsDirected())
	require.NoError(t, input.Close())
	require.False(t, watch.IsDirected())
}

func TestAPipelineIsFoundWhicheverThreadsLaidIt(t *testing.T) {
	reads, writes, err := os.Pipe()
	require.NoError(t, err)
	producer, consumer := exec.CommandContext(t.Context(), "sleep", "60"), exec.CommandContext(t.Context(), "sleep", "60")
	producer.Stdout, consumer.Stdin = writes, reads
	for _, step := range []*exec.Cmd{producer, consumer} {
		started := make(chan error)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started <- step.Start()
			<-t.Context().Done()
		}()
		require.NoError(t, <-started)
		t.Cleanup(func() { _ = step.Wait() })
	}
	require.NoError(t, errors.Join(reads.Close(), writes.Close()))
	table := NewTable()
	defer table.Free()
	watch := table.Watch(vfs.Process(consumer.Process.Pid))
	defer watch.Close()
	found := watch.Feeders()[finished.ID(producer.Process.Pid)]
	require.NotNil(t, found)
	found.Close()
}
