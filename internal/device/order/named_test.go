package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

func TestNamedKnowsTheLastUseOfEachPlaceThatIsStillQueued(t *testing.T) {
	place := func(directory uint64) *wire.Place { return &wire.Place{Directory: directory, Name: []byte("doc")} }
	var n Named
	for i := range uint64(2000) {
		n.Note(Placed{Queued: &entry.Queued{Op: &wire.Op{Place: place(i)}}, Position: i})
	}
	n.Note(Placed{Queued: &entry.Queued{Op: &wire.Op{Place: place(1999)}, From: place(7)}, Position: 1995})
	n.Trim(10, 1990)
	require.Len(t, n.last, 12) // With that of no place.
	for directory, last := range map[uint64]uint64{7: 1995, 1990: 1990, 1999: 1999} {
		require.True(t, n.IsSince(place(directory), last))
		require.False(t, n.IsSince(place(directory), last+1))
	}
}
