package apps

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestADeviceTakesCommandsAsSoonAsItsFilesShow(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("f", "text")
	bed.Sync()
	state, err := os.Open(a.State)
	require.NoError(t, err)
	defer state.Close()
	for range 10 {
		bed.Shutdown("dev1")
		bed.Restart("dev1")
		for end := time.Now().Add(testbed.Patience); ; {
			if _, err := os.Stat(a.Path("f")); err == nil {
				break
			}
			require.True(t, time.Now().Before(end), "the mount did not come up")
		}
		conn, err := net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/device.sock", state.Fd())) // Its own path may be too long.
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}
