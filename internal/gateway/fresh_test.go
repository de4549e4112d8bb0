package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestOnlyAGatewayThatIsCutOffBlamesItself(t *testing.T) {
	peer := func(fresh ...uint32) map[string]*wire.Standing {
		return map[string]*wire.Standing{"b": {FreshGroups: fresh}}
	}
	require.Empty(t, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1)), "an election")
	require.Empty(t, ownFault([]uint32{1}, []uint32{0, 2}, nil), "congestion")
	require.Equal(t, []uint32{2}, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1, 2)), "cut off from one leader")
	require.Equal(t, []uint32{1, 2}, ownFault([]uint32{0}, []uint32{1, 2}, nil), "cut off from everything")
}
