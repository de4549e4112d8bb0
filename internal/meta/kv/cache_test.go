package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheAlwaysAgreesWithTheStore(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), NewMemory()
	cache := NewCache(2048, "a")
	cache.Begin(store, 1)
	for i := range 20_000 {
		key := Table("ab"[random.IntN(2)]).Number(random.Uint64N(12))
		switch random.IntN(4) {
		case 0:
			cache.Set(key, bytes.Repeat([]byte{byte(i)}, random.IntN(4)*random.IntN(3)*200))
		case 1:
			cache.Delete(key)
		default:
			got := Get(cache, key)
			require.Equal(t, Get(store, key), got)
			clear(got) // It is the caller's own.
		}
	}
}
