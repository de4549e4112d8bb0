//go:build linux

package kernel

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

// The kernel queues only so many RELEASEs in order. An OPEN can overtake the rest.
func TestAReopenDoesNotOvertakeACloseAmongThousands(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	dev := bed.Device(1)
	dev.Write("read", "")
	for round := range 3 {
		name := fmt.Sprint("saved ", round)
		readers := make([]int, 4000)
		for i := range readers {
			var err error
			readers[i], err = unix.Open(dev.Path("read"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
		}
		testbed.WithoutForks(func() {
			file, err := os.Create(dev.Path(name))
			require.NoError(t, err)
			_, err = file.WriteString("finished")
			require.NoError(t, err)
			for _, reader := range readers {
				_ = unix.Close(reader)
			}
			require.NoError(t, file.Close())
		})
		unfinished, err := os.Create(dev.Path(name))
		require.NoError(t, err)
		bed.Sync()
		got, readErr := os.ReadFile(bed.Device(2).Path(name))
		require.NoError(t, unfinished.Close())
		require.NoError(t, readErr)
		require.Equal(t, "finished", string(got))
	}
}

func TestTimesOutOfRangeDoNotWrapAround(t *testing.T) {
	t.Parallel()
	dev := testbed.Start(t, 1).Device(1)
	dev.Write("file", "")
	for set, want := range map[int]int{1601: 1677, 1960: 1960, 9999: 2262} {
		stamp := unix.Timespec{Sec: time.Date(set, 6, 1, 0, 0, 0, 0, time.UTC).Unix()}
		require.NoError(t, unix.UtimesNano(dev.Path("file"), []unix.Timespec{stamp, stamp}))
		info, err := os.Stat(dev.Path("file"))
		require.NoError(t, err)
		require.Equal(t, want, info.ModTime().Year())
	}
}
