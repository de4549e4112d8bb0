//go:build linux

package kernel

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
