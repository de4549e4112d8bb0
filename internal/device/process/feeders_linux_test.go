package process

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/finished"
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
	watch := table.Watch(files.Process(child.Process.Pid))
	defer watch.Close()

	parent := watch.Feeders()[finished.ID(os.Getpid())]
	require.NotNil(t, parent)
	defer parent.Close()
	require.True(t, watch.IsDirected())
	require.NoError(t, input.Close())
	require.False(t, watch.IsDirected())
}
