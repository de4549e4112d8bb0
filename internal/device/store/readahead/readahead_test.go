package readahead

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAReaderGetsPartsThenBlocksThenBlocksAhead(t *testing.T) {
	const each, start = 64 << 10, 10*wire.BlockSize + 3<<20
	var r Reads
	var ahead []int64
	for read := int64(0); read < 3*wire.BlockSize; read += each {
		plan := r.Note(start+read, each, wire.MaxFileSize)
		r.Note(1<<40+read*100, each, wire.MaxFileSize) // Another reader, which jumps about.
		require.Equal(t, read < longStreak, plan.Part > 0, read)
		for block := plan.First; block < plan.End; block++ {
			require.GreaterOrEqual(t, read, int64(wire.BlockSize))
			ahead = append(ahead, block)
		}
	}
	require.Equal(t, []int64{13, 14, 15, 16}, ahead)
}

func TestABlockIsFetchedWholeOnceItsPartsHaveCostAsMuch(t *testing.T) {
	var r Reads
	for range wire.BlockSize / leastCharge {
		r.NotePart(wire.BlockSize, 4096)
	}
	require.Zero(t, r.Note(wire.BlockSize, 4096, wire.MaxFileSize).Part)
	require.EqualValues(t, 4096, r.Note(3*wire.BlockSize, 4096, wire.MaxFileSize).Part)
}

func TestOnlyNamesThatAreReadInOrderAreFollowed(t *testing.T) {
	for _, c := range []struct {
		opened, next []string
		isRead       bool
	}{
		{[]string{"a.0098.exr", "b.1.exr", "a.0099.exr"}, []string{"a.0100.exr", "a.0101.exr"}, true},
		{[]string{"v2_8.jp2", "v2_6.jp2"}, []string{"v2_4.jp2", "v2_2.jp2"}, true},
		{[]string{"7", "8", "8", "9"}, []string{"9", "10", "11", "12"}, true},
		{[]string{"a1", "a2"}, nil, false},
		{[]string{"a1", "a20", "b21", "notes"}, nil, true},
	} {
		var all Sequences[int]
		var next []string
		for _, name := range c.opened {
			next = append(next, all.Opened(1, name, 3, func(string) bool { return c.isRead })...)
		}
		require.Equal(t, c.next, next, c.opened)
	}
}

func TestReadsThatOvertakeEachOtherAreOneStreak(t *testing.T) {
	const each = 1 << 20
	var r Reads
	for _, i := range []int64{3, 7, 1, 5, 0, 2, 6, 4} {
		require.Zero(t, r.Note(i*each, each, shortFile).Part, i)
	}
}
