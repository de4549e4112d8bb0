package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/consensus"
)

const near, far = time.Millisecond, 140 * time.Millisecond

func TestReachIsToTheNearerHalf(t *testing.T) {
	require.Zero(t, consensus.Reach([]time.Duration{0, 0}))
	require.Equal(t, near, consensus.Reach([]time.Duration{far, near, 0}))
	require.Equal(t, near, consensus.Reach([]time.Duration{far, near, far, near}))
	require.Equal(t, far, consensus.Reach([]time.Duration{far, near, far, far}), "one neighbour is no majority")
}

func TestOnlyNearServersAreToLead(t *testing.T) {
	for why, c := range map[string]struct {
		a, b, c        time.Duration
		leader, deputy string
	}{
		"all near":           {near, 3 * near, near, "a", "b"},
		"all far":            {far, far, far, "a", "b"},
		"nothing known":      {0, 0, 0, "a", "b"},
		"a far leader":       {far, near, near, "b", "c"},
		"a far deputy":       {near, far, near, "a", "c"},
		"an older deputy":    {far, 0, near, "c", ""},
		"an older leader":    {0, far, near, "a", "c"},
		"nothing to compare": {far, 0, 0, "a", "b"},
	} {
		p := consensus.Placement{Servers: []string{"a", "b", "c"}, Leader: "a", Deputy: "b"}.Near(map[string]time.Duration{"a": c.a, "b": c.b, "c": c.c})
		require.Equal(t, []string{c.leader, c.deputy}, []string{p.Leader, p.Deputy}, why)
	}
}
