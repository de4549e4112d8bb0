package pack

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheFilterHasEveryKeyHoweverItsRenewalOverlapsWithPuts(t *testing.T) {
	r := newRig(t, 1)
	blocks := make([]Block, 3000)
	for i := range blocks {
		blocks[i] = r.block(10, 1)
	}
	r.put(blocks[:1000]...)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	require.Error(t, r.RenewFilter(stopped))
	require.Nil(t, r.Store.index.filter.Load(), "half a filter is none")

	var puts sync.WaitGroup
	puts.Go(func() { r.put(blocks[1000:]...) })
	for stored := 0; stored < len(blocks); {
		require.NoError(t, r.RenewFilter(t.Context()))
		f := r.Store.index.filter.Load()
		stored = int(r.Usage().Copies)
		for _, block := range blocks[:stored] {
			assert.False(t, f.excludes(block.Key))
		}
		f.keys.Store(leastKeys) // Full.
	}
	puts.Wait()
	r.requireBooksBalance()
}

func TestAFullFilterStillExcludesMostAbsentKeys(t *testing.T) {
	const keys = 20_000
	r, f, excluded := newRig(t, 1), newFilter(keys), 0
	for range keys {
		f.add(r.block(10, 1).Key)
	}
	for range keys {
		if f.excludes(r.block(10, 1).Key) {
			excluded++
		}
	}
	require.Greater(t, excluded, keys*9/10)
}
