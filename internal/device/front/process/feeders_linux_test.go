package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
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

// forkAndRest leaves a child where one is between its fork and its exec: with every descriptor of its parent.
func forkAndRest(t *testing.T) {
	minute := &unix.Timespec{Sec: 60}
	id, _, errno := unix.RawSyscall6(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0)
	if id == 0 && errno == 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(minute)), 0, 0)
		_, _, _ = unix.RawSyscall(unix.SYS_EXIT, 0, 0, 0)
	}
	require.Zero(t, errno)
	t.Cleanup(func() {
		_ = unix.Kill(int(id), unix.SIGKILL)
		_, _ = unix.Wait4(int(id), nil, 0, nil)
	})
}

func TestAProgramThatAnotherThreadIsStartingFeedsNobody(t *testing.T) {
	for _, endsInput := range []bool{false, true} {
		t.Run(fmt.Sprint("the parent ends the input: ", endsInput), func(t *testing.T) {
			child := exec.CommandContext(t.Context(), "sleep", "60")
			input, err := child.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, child.Start())
			t.Cleanup(func() { _ = child.Wait() })
			if forkAndRest(t); endsInput {
				require.NoError(t, input.Close())
			}
			table := NewTable()
			defer table.Free()
			watch := table.Watch(vfs.Process(child.Process.Pid))
			defer watch.Close()
			for id, feeder := range watch.Feeders() {
				feeder.Close()
				require.EqualValues(t, os.Getpid(), id)
			}
			require.Equal(t, !endsInput, watch.IsDirected())
		})
	}
}
