package blocktree

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAPartialBlockProvesJustWhatItHoldsHoweverThatWasCut(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, size := range []int{LeafBytes + 1, 1_000_003} {
		random, data := rand.New(source), make([]byte, size)
		_, _ = source.Read(data)
		hash, cutter := wire.Sum(data), NewCutter()
		anyRange := func() *wire.Range {
			start, end := Around(random.IntN(size+LeafBytes)%(leafCount(size)*LeafBytes), 1+random.IntN(5*LeafBytes), size)
			return &wire.Range{Offset: uint32(start), Length: uint32(end - start)}
		}
		partial, held := NewPartial(hash, size), make([]byte, size)
		for bytes.IndexByte(held, 0) >= 0 {
			require.Nil(t, partial.Bytes())
			r := anyRange()
			cut := cutter.Cut(&wire.Block{Hash: hash[:], Data: data}, r)
			wrong := bytes.Clone(cut.Data)
			wrong[len(wrong)/2] ^= 1
			require.ErrorIs(t, partial.Add(r, &wire.Part{Data: wrong, Proof: cut.Proof}), ErrUnproven)
			if random.IntN(2) == 0 {
				require.NoError(t, partial.Add(r, &wire.Part{Data: cut.Data, Proof: cut.Proof}))
				copy(held[r.Offset:], bytes.Repeat([]byte{1}, int(r.Length)))
			}
			r = anyRange()
			require.Equal(t, bytes.IndexByte(held[r.Offset:][:r.Length], 0) < 0, Verify(partial.request(r), partial.Part(r)) == nil)
		}
		require.Equal(t, hash, wire.Sum(partial.Bytes()))
		require.NotNil(t, Whole(hash, data))
		require.Nil(t, Whole(hash, append(data, 0)))
	}
}
