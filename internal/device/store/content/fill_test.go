package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFetchingAheadReadsNoBlockFromTheDisk(t *testing.T) {
	const blocks = 4
	r, borrowed := newRig(t, 1), 0
	data := r.data(blocks * blockSize)
	clear(data[blockSize : blockSize+pageSize])
	v, err := r.Open(Name{}, Manifest{Content: r.publish(data), Body: r.NewID(), Partial: true})
	require.NoError(t, err)
	defer v.Close()
	v.fetchAhead(0) // Which makes the body.
	r.cfg.Buffers = func(size int) ([]byte, func()) {
		borrowed += size
		return Pooled(size)
	}
	for block := range blocks {
		v.fetchAhead(block)
	}
	require.Less(t, borrowed, blockSize)
	r.cfg.Buffers = nil
	r.requireReads(data, v)
	require.Equal(t, blocks, r.fetches())
}
