package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocktree"
	"vouch/internal/gateway"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAPlainBlockComesInProvenPartsFromMemoryOrFromTheServers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		d, data := c.join("d", wire.Permission_WRITE, 0), random(1_100_000)
		d.putBlock(data)
		hash := wire.Sum(data)
		parts := blocktree.NewPartial(hash, len(data))
		time.Sleep(time.Minute) // The gateway forgets it, until its start is asked for.
		for _, r := range []*wire.Range{{Offset: 1 << 15, Length: 1 << 15}, {Length: 1 << 15}, {Offset: 1 << 16, Length: 1_100_000 - 1<<16}} {
			block, err := d.Get(c.ctx, &wire.GetBlockRequest{Folder: c.folder, Hash: hash[:], Size: uint32(len(data)), Part: r}, int(r.Length))
			require.NoError(t, err)
			require.NoError(t, parts.Add(r, &wire.Part{Data: block.Data, Proof: block.Proof}))
		}
		require.NotNil(t, parts.Bytes())
		err := d.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: []*wire.Block{{Hash: hash[:], Data: data, Proof: hash[:]}}})
		require.Equal(t, rpc.Invalid, rpc.CodeOf(err), "members would take it for a part")
	})
}
