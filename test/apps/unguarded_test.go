package apps

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

const tryJob = "flock -n job echo free || echo taken"

// restartUnguarded kills a client's guard before the client, so that no keeper hears of what is closed.
func restartUnguarded(t *testing.T, bed *testbed.Bed, a testbed.Device) {
	t.Helper()
	sh(t, a, fmt.Sprintf("kill -9 $(cat /proc/%d/task/*/children)", bed.PID(a.Name)))
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
}

func TestALockOutlastsAClientThatIsKilledWithItsGuard(t *testing.T) {
	bed, a, _ := pair(t)
	holder := startSession(t, a, "bash", "echo answered")
	require.Empty(t, holder.do("exec 7</dev/null 9>job; flock 9"))
	restartUnguarded(t, bed, a)
	for _, step := range []string{":", "exec 8</dev/null", "exec 7<&- 8<&-"} {
		holder.do(step)
		require.Equal(t, "taken", sh(t, a, tryJob), "after %q", step)
	}
	require.NoError(t, holder.cmd.Process.Kill())
	require.Error(t, holder.cmd.Wait())
	require.Equal(t, "free", sh(t, a, tryJob))
}

// The two histories differ only in a descriptor of a hidden process, which nothing shows.
func TestADaemonsLockOutlastsAClientThatIsKilledWithItsGuard(t *testing.T) {
	bed, a, _ := pair(t)
	for name, passed := range map[string]string{"with": "[fd]", "without": "[]"} {
		parent := startLocker(t, a)
		sh(t, a, "touch "+name)
		require.Equal(t, "ok", parent.take("flock", name))
		daemon, err := strconv.Atoi(parent.do(`import subprocess as s; print(s.Popen(["sleep", "inf"], pass_fds=` + passed + `, stdout=s.DEVNULL, stderr=s.DEVNULL, start_new_session=True).pid)`))
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Kill(daemon, unix.SIGKILL) })
		require.NoError(t, parent.cmd.Process.Kill())
		require.Error(t, parent.cmd.Wait())
	}
	restartUnguarded(t, bed, a)
	rival := startLocker(t, a)
	require.Equal(t, "ok", rival.try("flock", "without"))
	var fault error
	if rival.try("flock", "with") == "ok" {
		fault = errors.New("a second holder got in")
	}
	if testbed.AsUser() {
		known.Fails(t, "a second holder", fault)
	} else {
		require.NoError(t, fault)
	}
}
