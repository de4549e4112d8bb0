package apps

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestALockOutlastsAClientThatIsKilledWithItsGuard(t *testing.T) {
	bed, a, _ := pair(t)
	holder := startSession(t, a, "bash", "echo answered")
	require.Empty(t, holder.do(fmt.Sprintf("exec 9>job; flock 9; kill -9 $(cat /proc/%d/task/*/children)", bed.PID(a.Name))))
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	const try = "flock -n job echo free || echo taken"
	require.Equal(t, "taken", sh(t, a, try))
	holder.do("exec 8</dev/null")
	var fault error
	if sh(t, a, try) != "taken" {
		fault = errors.New("a second holder got in")
	}
	if testbed.AsUser() { // With no keeper, only the number of a hidden process's descriptors shows.
		known.Fails(t, "a second holder", fault)
	} else {
		require.NoError(t, fault)
	}
}
