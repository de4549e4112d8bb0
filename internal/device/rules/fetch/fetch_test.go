package fetch_test

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/wire"
)

func TestLargeFilesHoldUpNoSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tiny, small, large = 1000, 100_000, 1 << 30
		var mu sync.Mutex
		var workers sync.WaitGroup
		online, begun := false, map[uint64]int{}
		q := fetch.Queue[uint64]{Lock: &mu, Online: func() bool { return online }, Spawn: workers.Go, Download: func(size uint64) {
			mu.Lock()
			begun[size]++
			mu.Unlock()
			time.Sleep(time.Second)
		}}
		after := func(change func()) map[uint64]int {
			mu.Lock()
			change()
			mu.Unlock()
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			return maps.Clone(begun)
		}
		require.Empty(t, after(func() {
			for range 200 {
				q.Add(tiny, &wire.Content{Size: tiny})
				q.Add(large, &wire.Content{Size: large})
				q.Add(small, &wire.Content{Size: small})
			}
		}))
		require.Equal(t, map[uint64]int{tiny: 128, small: 32, large: 3}, after(func() { online = true; q.Resume() }))
		workers.Wait()
		require.Equal(t, map[uint64]int{tiny: 200, small: 200, large: 200}, begun)
		require.Equal(t, 208, after(func() {
			for range 8 {
				q.Add(large, &wire.Content{Size: large})
			}
		})[large], "a few all begin, or some could not be opened")
		workers.Wait()
	})
}

func TestAPatchToABadBaseIsFetchedAgainWhole(t *testing.T) {
	base, wanted := []byte("the old text"), []byte("the new text")
	hash, baseHash := wire.Sum(wanted), wire.Sum(base)
	for held, requests := range map[string]int{string(base): 1, "THE old text": 2, "": 2} {
		asked := 0
		get := func(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
			if asked++; bytes.Equal(request.Base, baseHash[:]) {
				return blockcodec.EncodePatch(hash, wanted, baseHash, []*wire.Range{{Offset: 4, Length: 3}}), nil
			}
			return blockcodec.Encode(hash, wanted), nil
		}
		got, err := fetch.Block(t.Context(), get, &wire.GetBlockRequest{Hash: hash[:], Base: baseHash[:]}, func(wire.Hash) []byte { return []byte(held) })
		require.NoError(t, err)
		require.Equal(t, wanted, got)
		require.Equal(t, requests, asked)
	}
}

// blocks makes content of a full block for each letter.
func blocks(letters string) *wire.Content {
	content := &wire.Content{Size: uint64(len(letters)) * wire.BlockSize}
	for _, letter := range []byte(letters) {
		hash := wire.Sum([]byte{letter})
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	return content
}

func TestAPatchIsAskedForOnlyWhereAnEditIsLikely(t *testing.T) {
	for _, c := range []struct{ have, want, base string }{{"a", "x", "a"}, {"ab", "ax", "b"}, {"ab", "yx", "b"}, {"a", "ax", ""}, {"", "x", ""}} {
		require.Equal(t, blocks(c.base).Hashes, fetch.LikelyBase(blocks(c.have), blocks(c.want), wire.Sum([]byte("x"))), c)
	}
	rendered := blocks("yx")
	rendered.Size -= 100
	require.Nil(t, fetch.LikelyBase(blocks("ab"), rendered, wire.Sum([]byte("x"))), "every block is new, and it is not made of pages")
}
