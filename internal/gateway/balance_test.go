package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevicesMoveOnlyTowardsAClearGap(t *testing.T) {
	require.Empty(t, planMoves(5000, nil))
	require.Empty(t, planMoves(5200, map[string]int{"b": 4800}), "chance differences")
	require.Empty(t, planMoves(30, map[string]int{"b": 0}), "a small fleet")
	require.Empty(t, planMoves(1000, map[string]int{"b": 0, "c": 9000}), "itself below the mean")
	require.Len(t, planMoves(5000, map[string]int{"b": 0}), mostMoves)
	require.Len(t, planMoves(90, map[string]int{"b": 0, "c": 90}), 30)
}
