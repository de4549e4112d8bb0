package process

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/vfs"
)

func TestAProgramRestsOnlyWhileItAwaitsInput(t *testing.T) {
	table := newTable(t)
	_, reader, _ := start(t, "")
	require.Eventually(t, func() bool { return table.rests(reader) }, time.Minute, time.Millisecond)

	for _, script := range []string{"echo; exec sleep 600", "echo; while :; do :; done", "{ echo; read line; } | { cat; }; :", "echo; kill -STOP $$"} {
		child := exec.Command("sh", "-c", script)
		input, err := child.StdinPipe()
		require.NoError(t, err)
		output, err := child.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, child.Start())
		_, _ = fmt.Fscanln(output)
		for range 20 {
			time.Sleep(time.Millisecond)
			if table.rests(vfs.Process(child.Process.Pid)) {
				t.Errorf("%q rests", script)
			}
		}
		_, _, _ = input.Close(), child.Process.Kill(), child.Wait()
	}
}
