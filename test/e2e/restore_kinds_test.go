package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestALinkIsRestoredOverAFileAndBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	a.Write("base", "base")
	require.NoError(t, os.Symlink("base", a.Path("site")))
	a.Wait()
	link := a.History("site")[0].Revision
	require.NoError(t, os.Remove(a.Path("site")))
	a.Write("site", "own")
	a.Wait()
	chain := a.History("site")

	a.Run("restore", a.Path("site"), "--revision", link).OK()
	bed.Sync()
	target, err := os.Readlink(b.Path("site"))
	require.NoError(t, err)
	require.Equal(t, "base", target)

	a.Run("restore", a.Path("site"), "--revision", chain[len(chain)-1].Revision).OK()
	require.Len(t, bed.RequireSame(), 2)
	require.Equal(t, "own", b.Read("site"))
}
