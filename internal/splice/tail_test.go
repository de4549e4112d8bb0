package splice_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/splice"
	"vouch/internal/wire"
)

func TestATailIsFoundByItsHashesAlone(t *testing.T) {
	before, blocks := make([]byte, 2*wire.BlockSize+1000), map[wire.Hash][]byte{}
	rand.Read(before)
	old := &wire.Content{Size: uint64(len(before))}
	for block := range slices.Chunk(before, wire.BlockSize) {
		hash := wire.Sum(block)
		old.Hashes, blocks[hash] = append(old.Hashes, hash[:]...), block
	}
	for name, test := range map[string]struct {
		after []byte
		sent  int
	}{
		"a new start":      {slices.Concat([]byte("title"), before), 5},
		"an insertion":     {slices.Concat(before[:9], []byte("title"), before[9:]), wire.BlockSize + 5},
		"a block is cut":   {before[wire.BlockSize+7:], wire.BlockSize - 7},
		"another file":     {make([]byte, wire.BlockSize), wire.BlockSize},
		"less than a tail": {before[len(before)-10:], 10},
	} {
		tail, sent := splice.FindTail(old, bytes.NewReader(test.after), uint64(len(test.after))), 0
		for i, block := range slices.Collect(slices.Chunk(test.after, wire.BlockSize)) {
			found := tail.Splice(i, wire.Sum(block), block)
			if found == nil {
				sent += len(block)
				continue
			}
			joined, err := splice.Join(found, func(source *wire.SpliceSource) ([]byte, error) { return blocks[wire.Hash(source.Hash)], nil })
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(block, joined), name)
			sent += len(found.Data)
		}
		require.Equal(t, test.sent, sent, name)
	}
}
