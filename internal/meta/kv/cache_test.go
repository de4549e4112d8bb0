package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheAlwaysAgreesWithTheStore(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), NewMemory()
	cache := NewCache(2048, "a", "c")
	cache.Begin(store, 1)
	for i := range 20_000 {
		key := Table("abc"[random.IntN(3)]).Number(random.Uint64N(12))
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

type countedGets struct {
	Tx
	gets int
}

func (c *countedGets) Get(key []byte) ([]byte, error) {
	c.gets++
	return c.Tx.Get(key)
}

func TestARareTableIsNotAskedForWhatItLacksUnlessItHasGrown(t *testing.T) {
	for _, before := range []uint64{0, 3, mostRare, mostRare + 1} {
		store, cache := &countedGets{Tx: NewMemory()}, NewCache(2048, "", "r")
		for n := range before {
			store.Set(Table('r').Number(n), []byte{1})
		}
		cache.Begin(store, 1)
		require.Nil(t, Get(cache, Table('r').Number(before)))
		require.Equal(t, before > mostRare, store.gets > 0)
		cache.Set(Table('r').Number(before), []byte{1})
		for n := range before + 1 {
			require.NotNil(t, Get(cache, Table('r').Number(n)))
		}
	}
}
