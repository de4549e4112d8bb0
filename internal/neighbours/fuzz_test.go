package neighbours

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocktree"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// A device and a cache both answer by cut.
func FuzzAnyWantGetsProvenPiecesOrNone(f *testing.F) {
	block := blockOf(streamBytes)
	hash := wire.Hash(block.Hash)
	whole := blocktree.Whole(hash, block.Data)
	require.NotNil(f, whole)
	f.Add(uint32(streamBytes), uint64(0b1101))
	f.Add(uint32(wire.BlockSize), ^uint64(0))
	f.Fuzz(func(t *testing.T, size uint32, pieces uint64) {
		if malformed(block.Hash, size) {
			return
		}
		given := cut(whole, &wire.SiteWant{Size: size, Pieces: pieces})
		if given == nil {
			require.NotEqualValues(t, streamBytes, size)
			return
		}
		runs := slices.Collect((swarm.Pieces(pieces) & swarm.PiecesOf(int(size))).Runs(swarm.BlockPieces))
		require.Len(t, given.All, len(runs))
		into := blocktree.NewPartial(hash, streamBytes)
		for i, run := range runs {
			require.NoError(t, into.Add(run.Span(int(size)), given.All[i]))
		}
	})
}
