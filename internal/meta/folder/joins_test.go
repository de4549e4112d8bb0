package folder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestAJoinIsSentBackUnlessItsSegmentsWillBeRetained(t *testing.T) {
	for name, test := range map[string]struct {
		format uint32
		epoch  uint64
		taken  bool
	}{
		"stamped":           {formats.Joins, 1, true},
		"below the floor":   {formats.Joins, 0, false},
		"an earlier format": {formats.Joins - 1, 1, false},
	} {
		w := newWorld(t)
		w.Format = test.format
		base := w.put("log", "a")
		op := w.write(base, "ab")
		op.Content.Size = 2
		join := &wire.Join{Hash: op.Content.Hashes, Segments: slices.Concat(base.Content.Hashes, w.content("b").Hashes), Lengths: []uint32{1, 1}}
		reply := w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{
			{Folder: testFolder, Ops: []*wire.Op{op}, Epoch: test.epoch, Joins: []*wire.Join{join}, Unstamped: join.Hash},
		}}).Replies[0]
		require.Equal(t, !test.taken, reply.Reconfirm, name)
		require.Equal(t, test.taken, w.retained()["b"], name)
		require.False(t, w.retained()["ab"], name)
	}
}

func TestAnUploadPaysForNoMorePiecesThanItHas(t *testing.T) {
	w, whole := newWorld(t), wire.Hash{9}
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(2 * wire.PieceBytes))})
	fits := func(piece byte, length uint32) bool {
		return w.changeUsage(&wire.UsageCommand{Hashes: wire.JoinHashes([]wire.Hash{{piece}}), Lengths: []uint32{length}, PiecesOf: whole[:]}).Deferral == nil
	}
	w.changeUsage(&wire.UsageCommand{Hashes: whole[:], Lengths: []uint32{2 * wire.PieceBytes}})
	require.False(t, fits(1, wire.PieceBytes+1))
	require.True(t, fits(1, wire.PieceBytes))
	require.True(t, fits(2, wire.PieceBytes))
	require.True(t, fits(1, wire.PieceBytes))
	require.False(t, fits(3, 1))
}
