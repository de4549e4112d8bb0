package wire

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestSumIsBlake3AtEverySize(t *testing.T) {
	data := make([]byte, 1<<20+1)
	_, _ = rand.Read(data)
	for _, size := range []int{0, 64 << 10, 64<<10 + 1, 80 << 10, 128<<10 - 1, 128 << 10, 300_000, 1 << 20, 1<<20 + 1} {
		require.Equal(t, Hash(blake3.Sum256(data[:size])), Sum(data[:size]), size)
	}
}
