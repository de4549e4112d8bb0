package blocks

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestOnlyAnAbsentKeepersShardsMoveAndTheyAreSharedOut(t *testing.T) {
	var servers []*wire.Server
	for i := range 4 {
		servers = append(servers, &wire.Server{Name: fmt.Sprint("block", i)})
	}
	kept := map[string]int{}
	for shard := uint32(1); shard <= 24; shard++ {
		usual := keeperOf(shard, servers, func(*wire.Server) bool { return false })
		now := keeperOf(shard, servers, func(s *wire.Server) bool { return s == servers[1] })
		require.Equal(t, usual != servers[1], usual == now)
		kept[now.Name]++
	}
	require.Equal(t, map[string]int{"block0": 8, "block2": 8, "block3": 8}, kept)
	require.Nil(t, keeperOf(1, nil, nil))
}
