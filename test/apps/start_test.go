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

// Until the kernel has heard the root's mode, it refuses everyone but root, and a notice makes it drop that answer.
func TestAClientStartsWhileChangesArrive(t *testing.T) {
	bed, a, b := pair(t)
	for i := range 30 {
		bed.Shutdown("dev2")
		bed.RunAdmin("folder", "create", fmt.Sprint("folder", i)).OK()
		bed.RunAdmin("member", "add", fmt.Sprint("folder", i), "dev2").OK()
		a.Write("f", fmt.Sprint(i))
		bed.Restart("dev2")
		b.Wait()
	}
	requireUntroubled(t, bed)
}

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
