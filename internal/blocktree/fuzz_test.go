package blocktree

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func FuzzOnlyATruePartIsProven(f *testing.F) {
	const size = 5*LeafBytes + 1000
	block := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	tree, hash := Of(block), wire.Sum(block)
	for _, r := range []*wire.PartRequest{{Length: size}, {Length: LeafBytes}, {Offset: LeafBytes, Length: 3 * LeafBytes}, {Offset: 5 * LeafBytes, Length: 1000}} {
		f.Add(uint32(size), r.Offset, r.Length, r.Offset, tree.Prove(r))
		f.Add(uint32(size), r.Offset, r.Length, uint32(0), append(tree.Prove(r), 0))
	}
	f.Fuzz(func(t *testing.T, claimedSize, offset, length, from uint32, proof []byte) {
		rest := block[from%size:]
		part := &wire.Part{Data: rest[:min(int(length), len(rest))], Proof: proof}
		if Verify(&wire.PartRequest{Hash: hash[:], Size: claimedSize, Offset: offset, Length: length}, part) == nil {
			require.Equal(t, block[offset:][:length], part.Data)
		}
		partial, r := NewPartial(hash, size), &wire.Range{Offset: offset, Length: length}
		cut := NewCutter().Cut(&wire.Block{Hash: hash[:], Data: block}, r)
		if partial.Add(r, part) == nil {
			require.True(t, part.EqualVT(partial.Part(r)))
			require.True(t, part.EqualVT(&wire.Part{Data: cut.Data, Proof: cut.Proof}))
		} else {
			require.Nil(t, partial.Part(r))
		}
	})
}
