package apps

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
)

// lendExits does what vouch-exits.socket and its service do, and returns the socket.
func lendExits(t *testing.T) string {
	dir, err := os.MkdirTemp("", "exits") // A test's own may have too long a name.
	require.NoError(t, err)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(dir, "s")})
	require.NoError(t, err)
	done := make(chan struct{})
	t.Cleanup(func() {
		_ = listener.Close()
		<-done
		_ = os.RemoveAll(dir)
	})
	go func() {
		defer close(done)
		for connection, err := listener.AcceptUnix(); err == nil; connection, err = listener.AcceptUnix() {
			service := exec.Command("setpriv", "--bounding-set", "-all,+net_admin", testbed.Program, "lend-exits")
			input, _ := connection.File()
			service.Stdin = input
			said, err := service.CombinedOutput()
			assert.NoError(t, err, "%s", said)
			_, _ = input.Close(), connection.Close()
		}
	}()
	return listener.Addr().String()
}

func TestAClientThatIsLentTheConnectorTellsQuickPipelinesApart(t *testing.T) {
	need(t, "setpriv")
	if os.Geteuid() != 0 || lackedWithConnector() != 0 {
		t.Skip("lending the process connector takes root, outside a container")
	}
	bed, a, b := pair(t)
	bed.Shutdown("dev1")
	bed.RestartUnder("dev1", "env", process.LenderVariable+"="+lendExits(t), "setpriv", "--bounding-set", "-net_admin")
	a.Wait()
	const rounds = 10
	for i := range rounds {
		a.Write(fmt.Sprint("healthy", i), goodText)
		a.Write(fmt.Sprint("killed", i), goodText)
	}
	bed.Sync()
	for i := range rounds { // Half of the producers have surely gone before the file is opened.
		open := map[bool]string{false: "sort >", true: "sort -o "}[i%2 == 0]
		sh(t, a, fmt.Sprintf("echo one | %shealthy%d", open, i))
		sh(t, a, fmt.Sprintf("set +e; sh -c 'echo half; kill -9 $$' | %skilled%d; true", open, i))
	}
	bed.Sync()
	for i := range rounds {
		healthy, killed := fmt.Sprint("healthy", i), fmt.Sprint("killed", i)
		require.Equal(t, []string{"one\n", ""}, []string{b.Read(healthy), markOn(b, healthy)}, healthy)
		require.True(t, b.Read(killed) == goodText || markOn(b, killed) != "", killed)
	}
	require.NotContains(t, a.Run("doctor").Stdout, "how programs end")
}
