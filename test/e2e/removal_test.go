package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

func TestADeadServerHasNoVoteOnceItsRemovalReturns(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	addServer(t, bed, "meta4", "meta")
	bed.Kill("meta1")
	soon(t, "it is removed", func() bool { return bed.RunAdmin("server", "remove", "meta1", "--dead").Code == 0 })

	var status struct{ Groups []health.Group }
	require.NoError(t, json.Unmarshal([]byte(bed.RunAdmin("cluster", "status", "--json").Stdout), &status))
	require.NotEmpty(t, status.Groups)
	for _, group := range status.Groups {
		require.NotContains(t, group.Voters, "meta1")
	}
}
