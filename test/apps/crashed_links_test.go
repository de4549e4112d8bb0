package apps

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALinkPassesForNoFileWhileItsClientIsDown(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "mkdir v1; echo stale >v1/DONE; ln -s v1 latest")
	bed.Sync()
	bed.Kill("dev1") // The next client has the kernel ask about each name again.
	bed.Restart("dev1")
	a.Wait()
	time.Sleep(time.Second)
	_, err := os.Stat(a.Path("."))
	require.NoError(t, err)
	bed.Kill("dev1")
	time.Sleep(time.Second / 2)
	resolved, unresolved := filepath.EvalSymlinks(a.Path("latest"))
	_, through := os.Stat(a.Path("latest/DONE"))
	bed.Restart("dev1")
	require.True(t, unresolved != nil || filepath.Base(resolved) == "v1", resolved)
	require.NotErrorIs(t, through, syscall.ENOTDIR)
}
