//go:build linux

package specimens

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/metaclient"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

// requireUsage is for a specimen whose device has sent all its work.
// Its edit of the large file's second block is a layer, unless it came before the servers had taken up the present format.
func requireUsage(ctx context.Context, t *testing.T, meta *metaclient.Client) {
	want := &wire.Usage{
		Files:       7, // With the link.
		FileBytes:   uint64(len(queuedNotes + queuedNew + held + large(true) + sent + script)),
		StoredBytes: uint64(len(firstNotes+secondNotes+queuedNotes+queuedNew+held+large(true)+sent+script) + wire.BlockSize),
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		reply, err := meta.Usage(ctx, &wire.UsageRequest{})
		require.NoError(c, err)
		require.Len(c, reply.Folders, 1)
		hash, want := wire.Sum([]byte(large(true)[wire.BlockSize:2*wire.BlockSize])), want.CloneVT()
		edit, err := meta.Layered(ctx, &wire.LayeredRequest{Folder: reply.Folders[0].Folder, Hashes: hash[:]})
		require.NoError(c, err)
		for _, l := range edit.Blocks {
			require.Len(c, l.Lengths, 2)
			require.Less(c, l.Lengths[1], uint32(64))
			want.Layered, want.StoredBytes = 1, want.StoredBytes-wire.BlockSize+uint64(l.Lengths[1])
		}
		require.Equal(c, want.String(), reply.Folders[0].Usage.String())
	}, testbed.Patience, 100*time.Millisecond)
}
