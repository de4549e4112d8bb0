package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryFlippedBitAndMovedCellShows(t *testing.T) {
	data := make([]byte, 3*CellSize+5)
	Fill(data, 4, 0)
	Fill(data[CellSize:2*CellSize], 7, CellSize)
	require.Equal(t, Shape("0000000000000004*1 0000000000000007*1 0000000000000004*1 +5"), Describe(data))
	require.Equal(t, len(data), Describe(data).Size())
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		require.True(t, Describe(data).Damaged(), "bit %d", bit)
		data[bit/8] ^= 1 << (bit % 8)
	}
	require.True(t, Describe(data[CellSize:]).Damaged())
	require.True(t, Describe(data[:CellSize+1]).Damaged())

	appended := make([]byte, 2*CellSize-5)
	Fill(appended, 9, len(data))
	require.Equal(t, Shape("0000000000000004*1 0000000000000007*1 0000000000000004*1 ffffffffffffffff*1 0000000000000009*1"), Describe(append(data, appended...)))
}
