package rewind

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAReportCountsOnlyWhatWasMade(t *testing.T) {
	plan := Plan{{Path: []byte("left"), Left: "why"}}
	for i := range wire.MaxCommitOps {
		plan = append(plan, &wire.RewindStep{Path: []byte{byte(i)}, Ops: []*wire.Op{{}, {}}})
	}
	commits, down := 0, errors.New("down")
	report, err := plan.Apply(func(ops []*wire.Op) (outcomes []*wire.Outcome, _ error) {
		if commits++; commits == 2 {
			return nil, down
		}
		require.Len(t, ops, wire.MaxCommitOps)
		for range ops {
			outcomes = append(outcomes, &wire.Outcome{})
		}
		outcomes[7].Result = wire.Outcome_DROPPED
		return outcomes, nil
	})
	require.ErrorIs(t, err, down)
	require.Equal(t, Report{Planned: 1024, Made: 511, Setbacks: []Setback{{[]byte{3}, setbacks[wire.Outcome_DROPPED]}}}, report)
}

func TestAPlanThatOnlyLeavesFilesCommitsNothing(t *testing.T) {
	report, err := Plan{{Left: "why"}}.Apply(nil)
	require.NoError(t, err)
	require.Zero(t, report)
}
