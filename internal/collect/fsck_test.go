package collect

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

func TestASlowDiskIsAskedLessAtOnceAndNotGivenUp(t *testing.T) {
	r := &round{layout: placement.New(&wire.ClusterMap{Servers: []*wire.Server{{Name: "slow", Role: "block"}}}), failed: map[string]error{}}
	findings := make([]*finding, 101)
	for i := range findings {
		findings[i] = &finding{copies: map[string]wire.CopyState{}}
	}
	r.ask(t.Context(), findings, func(_ context.Context, _ *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
		if len(request.Stamps) > 4 {
			return nil, context.DeadlineExceeded
		}
		return &wire.ProbeReply{States: slices.Repeat([]wire.CopyState{wire.CopyState_GOOD}, len(request.Stamps))}, nil
	}, 0, func(*finding, string) bool { return true })
	require.Empty(t, r.failed)
	for _, f := range findings {
		require.Equal(t, 1, f.count(wire.CopyState_GOOD))
	}
}
