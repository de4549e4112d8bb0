package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestDevicesMoveOnlyTowardsAClearGap(t *testing.T) {
	require.Empty(t, planMoves(5000, nil))
	require.Empty(t, planMoves(5200, map[string]int{"b": 4800}), "chance differences")
	require.Empty(t, planMoves(30, map[string]int{"b": 0}), "a small fleet")
	require.Empty(t, planMoves(1000, map[string]int{"b": 0, "c": 9000}), "itself below the mean")
	require.Len(t, planMoves(5000, map[string]int{"b": 0}), mostMoves)
	require.Len(t, planMoves(90, map[string]int{"b": 0, "c": 90}), 30)
}

func TestOnlyAGatewayThatIsCutOffBlamesItself(t *testing.T) {
	peer := func(fresh ...uint32) map[string]*wire.Standing {
		return map[string]*wire.Standing{"b": {FreshGroups: fresh}}
	}
	require.Empty(t, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1)), "an election")
	require.Empty(t, ownFault([]uint32{1}, []uint32{0, 2}, nil), "congestion")
	require.Equal(t, []uint32{2}, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1, 2)), "cut off from one leader")
	require.Equal(t, []uint32{1, 2}, ownFault([]uint32{0}, []uint32{1, 2}, nil), "cut off from everything")
}

func TestReliefGrowsWithTheLagButFloodsNoGateway(t *testing.T) {
	roomy := map[string]int{"b": 9000, "c": 9000}
	require.Len(t, planRelief(1600, strainedLag, roomy), 100)
	require.Len(t, planRelief(301, time.Hour, roomy), 301)
	require.Len(t, planRelief(9000, time.Hour, roomy), 2*mostRelief)
}
