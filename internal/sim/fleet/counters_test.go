package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountersRiseThroughSilencesAndRestarts(t *testing.T) {
	const name = `vouch_gateway_moves_total{reason="silent"}`
	last := readings{}
	for _, step := range []struct {
		page string
		rise float64
	}{{name + " 5\nvouch_gateway_devices 7\n", 5}, {name + " 1.2e+01\n", 7}, {"", 0}, {name + " 13\n", 1}, {name + " 2\n", 2}} {
		rises := last.advance(step.page)
		require.InDelta(t, step.rise, rises[name], 0, step.page)
		require.NotContains(t, rises, "vouch_gateway_devices")
	}
}
