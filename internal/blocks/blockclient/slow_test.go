package blockclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

func TestAReadThatTricklesIsOvertakenAndItsServerAskedLast(t *testing.T) {
	client, stubs := startStubs(t, 3)
	connectAll(t, client)
	block := numbered(1, wire.BlockSize) // It would take longer than a read may.
	for _, s := range stubs {
		s.serves.Store(&block.Data)
	}
	first := client.Layout().Homes(placement.PartitionOf(block.Hash))[0]
	for _, s := range stubs { // No witness answers before the block has begun to arrive.
		if s != stubs[first.Name] {
			s.out.Lock()
			time.AfterFunc(time.Second, s.out.Unlock)
		}
	}
	stubs[first.Name].trickles.Store(true)
	defer stubs[first.Name].trickles.Store(false)
	_, err := client.Get(t.Context(), 1, block.Hash)
	require.NoError(t, err)
	require.NotEqual(t, client.peer(first), client.sources(block.Hash)[0])
}
