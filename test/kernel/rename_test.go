//go:build linux

package kernel

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// A rename moves what the kernel has cached, even if a notice to drop it is waiting.
func TestARenameThatRacesARevisionLeavesNothingStale(t *testing.T) {
	t.Parallel()
	const files = 1500
	bed := testbed.Start(t, 2)
	writer, mover := bed.Device(1), bed.Device(2)
	size := func(name any) int {
		info, err := os.Stat(mover.Path(fmt.Sprint(name)))
		require.NoError(t, err)
		return int(info.Size())
	}
	for i := range files {
		writer.Write(fmt.Sprint(i), "old")
	}
	bed.Sync()
	mover.Run("pause").OK()
	for i := range files {
		writer.Write(fmt.Sprint(i), "newer")
		size(i)
	}
	writer.Wait()

	// Notices wait for the directory's lock, which these keep busy.
	busy, stop := context.WithCancel(t.Context())
	var hogs sync.WaitGroup
	defer hogs.Wait()
	defer stop()
	for i := range 6 {
		hogs.Go(func() {
			for path := mover.Path(fmt.Sprint("hog", i)); busy.Err() == nil; {
				_, _ = os.Mkdir(path, 0o755), os.Remove(path)
			}
		})
	}
	mover.Run("resume").OK()
	for i := 0; size(i%files) == len("old"); {
		i += 50
	}
	for i := files - 1; i >= 0; i-- {
		require.NoError(t, os.Rename(mover.Path(fmt.Sprint(i)), mover.Path(fmt.Sprint("moved", i))))
	}
	stop()
	hogs.Wait()
	bed.Sync()
	for i := range files {
		require.Equal(t, len("newer"), size(fmt.Sprint("moved", i)), i)
	}
}
