package index

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABitThatFlipsInTheTableIsPutBack(t *testing.T) {
	key := func(i int) []byte { return fmt.Appendf(nil, "key %d", i) }
	for name, use := range map[string]func(*table) []byte{
		"a read": func(tb *table) []byte { return tb.get(key(1)) },
		"a scan": func(tb *table) (last []byte) {
			for _, last = range tb.from(nil) { //nolint:revive // Only the last one matters.
			}
			return last
		},
		"a change beside it": func(tb *table) []byte { tb.set(key(2), appendPair(nil, key(2), []byte("x"))); return tb.get(key(1)) },
		"a rewrite":          func(tb *table) []byte { return bytes.SplitAfter(tb.freeze()[0].checked(), key(1))[1] },
	} {
		for bit := range 8 * len(appendPair(nil, key(1), []byte("mode 644"))) {
			var tb table
			tb.set(key(1), appendPair(nil, key(1), []byte("mode 644")))
			tb.chapters[0][0].pairs[bit/8] ^= 1 << (bit % 8)
			require.Equal(t, "mode 644", string(use(&tb)), "%s, bit %d", name, bit)
		}
	}
}

func TestWorseDamageToTheTableIsNeverRead(t *testing.T) {
	var tb table
	tb.set([]byte("key"), appendPair(nil, []byte("key"), []byte("value")))
	tb.chapters[0][0].pairs[7] ^= 3
	require.Panics(t, func() { tb.get([]byte("key")) })
}
