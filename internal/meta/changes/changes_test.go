package changes

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// collect/simulation compares whole copies with their groups.

func TestMemoryIsBoundedAndAGapIsKnown(t *testing.T) {
	var total atomic.Int64
	keys := kv.NewMemory()
	log, err := NewLog(keys, &total)
	require.NoError(t, err)
	index, key := uint64(1), bytes.Repeat([]byte{'k'}, 1<<20)
	write := func(commands int) {
		for range commands {
			index++
			tx := &Tx{Tx: keys}
			history.Note(tx, 1, index)
			tx.Delete(key)
			log.Add(index, tx)
		}
	}
	gap := func(since uint64) bool {
		page, err := log.Read(keys, 1, &wire.StateRequest{Since: since})
		require.NoError(t, err)
		return page.Gap
	}
	write(20)
	require.False(t, gap(1), "it may have more than its share while there is room")
	total.Add(budget) // Another group's.
	write(1)
	require.LessOrEqual(t, total.Load(), int64(budget+share))
	require.True(t, gap(1))
	require.False(t, gap(index-5))
	log.Forget(index)
	require.EqualValues(t, budget, total.Load())
	require.Equal(t, []bool{true, false}, []bool{gap(index - 1), gap(index)})
}

func TestAPageIsOfItsViewsPositionThoughTheLeaderHasChanged(t *testing.T) {
	keys := kv.NewMemory()
	log, err := NewLog(keys, nil)
	require.NoError(t, err)
	var view *kv.Memory
	for i, reign := range []uint64{7, 7, 9, 9} {
		view = keys.Clone()
		tx := &Tx{Tx: keys}
		history.Note(tx, reign, uint64(i+1))
		tx.Set([]byte{'k', byte(i + 1)}, []byte{1})
		log.Add(uint64(i+1), tx)
	}
	page, err := log.Read(view, 7, &wire.StateRequest{Since: 2})
	require.NoError(t, err)
	require.Equal(t, []uint64{9, 3, 3}, []uint64{page.Mark.Reign, page.Mark.Index, page.Through})
	require.Contains(t, page.Entries.Keys, []byte{'k', 3})
}
