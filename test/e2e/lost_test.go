package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

func TestABlockThatNoServerHasCountsAsLostUntilItIsBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	bed := testbed.StartIn(t, dir, 1).WithoutVault()
	bed.Device(1).Write("file", "text")
	bed.Sync()
	bed.Shutdown("dev1")
	each := func(do func(name string)) {
		for n := 1; n <= 4; n++ {
			do(fmt.Sprint("block", n))
		}
	}
	each(func(name string) {
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(filepath.Join(dir, name, "data")))
	})
	each(bed.Restart)
	each(bed.AwaitReady)
	counted(t, bed, health.LostBlocks, 1)
	bed.RunAdmin("fsck").Fails(1, "")

	bed.Restart("dev1")
	soon(t, "the device has supplied it", func() bool { return bed.RunAdmin("fsck", "--repair").Code == 0 })
	counted(t, bed, health.LostBlocks, 0)
}
