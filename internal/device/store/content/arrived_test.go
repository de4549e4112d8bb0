package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAStagedBlockCanBeGivenUntilItsStageEnds(t *testing.T) {
	r := newRig(t, 1)
	key := wire.BlockKey{Folder: 7, Hash: r.publish(r.data(blockSize)).BlockHash(0)}
	stage, err := r.Stage(Name{Folder: key.Folder})
	require.NoError(t, err)
	require.NoError(t, stage.Fetch(t.Context(), 1, key.Hash, blockSize))
	data, held := r.Arrived(key)
	require.True(t, held && wire.Sum(data) == key.Hash)
	require.False(t, r.HasArrived(wire.BlockKey{Folder: 8, Hash: key.Hash}))
	stage.Discard()
	require.False(t, r.HasArrived(key))
}
