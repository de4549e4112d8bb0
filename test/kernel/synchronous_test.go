//go:build linux

package kernel

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/device/store/shm"
	"vouch/internal/testbed"
)

func TestAPowerCutKeepsSynchronousWrites(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T, r *rig) {
		for _, flags := range []int{os.O_RDWR | unix.O_DSYNC, os.O_WRONLY | unix.O_DSYNC, os.O_WRONLY | unix.O_SYNC, os.O_RDWR | os.O_TRUNC | unix.O_DSYNC} {
			name, data := fmt.Sprint("log ", flags), randomBytes(10_000)
			r.sick.Run("pause").OK()
			file, err := os.OpenFile(r.sick.Path(name), os.O_CREATE|flags, 0o644)
			require.NoError(t, err)
			_, err = file.Write(data)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			r.cutPower(false)
			r.requireEverywhere(name, data)
		}
	})
}

func TestAKilledClientKeepsAllOfAStreamThatItAnswered(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev, data := bed.Device(1), make([]byte, 24<<20)
	for _, size := range []int{5000, 1 << 20} {
		name := fmt.Sprint("in pieces of ", size)
		_, _ = rand.Read(data)
		file, err := os.Create(dev.Path(name))
		require.NoError(t, err)
		for piece := range slices.Chunk(data, size) {
			_, err := file.Write(piece)
			require.NoError(t, err)
		}
		bed.Kill(dev.Name)
		require.Error(t, file.Close())
		bed.Restart(dev.Name)
		dev.Wait()
		require.True(t, dev.Read(name) == string(data))
		require.Nil(t, shm.For(dev.State, dev.Name).Left())
	}
}
