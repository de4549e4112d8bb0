package appends

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestFillingABlockStoresItAFewTimesInAFewSegments(t *testing.T) {
	for _, line := range []int{64, 1000, 4096, 100_000} {
		lengths, stored := []uint32{leastBase}, leastBase
		for range (wire.BlockSize - leastBase) / line {
			kept, rest := split(lengths, line)
			lengths, stored = append(lengths[:kept], uint32(rest)), stored+rest
			require.LessOrEqual(t, len(lengths), 12)
		}
		t.Logf("lines of %d bytes: %.1f times", line, float64(stored)/wire.BlockSize)
		require.Less(t, stored, 20*wire.BlockSize)
	}
}
