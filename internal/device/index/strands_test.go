package index

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"
)

func TestLongValuesReadBackAndShareWhatIsEqualAtAnyOffset(t *testing.T) {
	var tb table
	random, list, want := rand.New(rand.NewPCG(1, 1)), make([]byte, 256<<10), map[string][]byte{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(list)
	for i := range 300 {
		key, value := fmt.Append(nil, random.IntN(60)), make([]byte, 1+i)
		if i%3 != 0 {
			value = slices.Concat(value, list)
		}
		if want[string(key)] = value; i%7 == 0 {
			delete(want, string(key))
			tb.set(key, nil)
			tb.pack(0)
		} else {
			tb.set(key, appendPair(nil, key, value))
		}
	}
	held := map[unique.Handle[string]]bool{}
	total := 0
	for _, p := range tb.freeze() {
		if total += cap(p.pairs); p.long == nil {
			continue
		}
		for _, strand := range *p.long {
			if !held[strand] {
				held[strand], total = true, total+len(strand.Value())
			}
		}
		last := &(*p.long)[len(*p.long)-1]
		flipped := []byte(last.Value())
		flipped[0] ^= 1
		*last = unique.Make(string(flipped))
	}
	require.Less(t, total, 3*len(list))
	for key, value := range tb.from(nil) {
		require.True(t, bytes.Equal(want[string(key)], value) && bytes.Equal(value, tb.get(key)), "%s", key)
		delete(want, string(key))
	}
	require.Empty(t, want)
}
