package blockcodec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func TestOnlyWhatCompressesIsCompressed(t *testing.T) {
	text := bytes.Repeat([]byte("a line of text\n"), wire.BlockSize/15)
	for _, c := range []struct {
		data       []byte
		compressed bool
	}{{text, true}, {text[:5000], true}, {text[:10], false}, {noise(5000), false}, {noise(wire.BlockSize), false}} {
		block := Encode(wire.Sum(c.data), c.data)
		require.Equal(t, c.compressed, block.Compressed)
		got, err := Decode(block, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(c.data, got))
	}
}

func TestPatchesGrowShrinkAndEdit(t *testing.T) {
	base := noise(100_000)
	edited := bytes.Clone(base)
	copy(edited[50_000:], "an edit")
	for _, data := range [][]byte{edited, edited[:60_001], append(bytes.Clone(edited), "a tail"...)} {
		ranges, total := Diff(base, data)
		require.Less(t, total, 2000)
		block := EncodePatch(wire.Sum(data), data, wire.Sum(base), ranges)
		got, err := Decode(block, base)
		require.NoError(t, err)
		require.Equal(t, data, got)
		_, err = Decode(block, noise(99_999))
		require.ErrorIs(t, err, ErrCorrupt, "a patch on the wrong base")
	}
}

func TestBadBlocksAreRefused(t *testing.T) {
	hash, huge := wire.Sum([]byte("abc")), make([]byte, wire.BlockSize+1)
	patched := func(size uint32, r *wire.Range) *wire.Block {
		return &wire.Block{Hash: hash[:], Data: []byte("abc"), Patch: &wire.Patch{Base: hash[:], Size: size, Ranges: []*wire.Range{r}}}
	}
	for name, block := range map[string]*wire.Block{
		"nil":             nil,
		"short hash":      {Hash: hash[:5], Data: []byte("abc")},
		"wrong bytes":     {Hash: hash[:], Data: []byte("abd")},
		"not zstd":        {Hash: hash[:], Data: []byte("abc"), Compressed: true},
		"expands too far": Encode(wire.Sum(huge), huge),
		"range past end":  patched(3, &wire.Range{Offset: 1<<32 - 1, Length: 3}),
		"range past data": patched(9, &wire.Range{Length: 4}),
		"data left over":  patched(3, &wire.Range{Length: 2}),
		"patch too large": patched(wire.BlockSize+1, &wire.Range{Length: 3}),
	} {
		_, err := Decode(block, nil)
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func FuzzDecode(f *testing.F) {
	base, data := noise(3000), append(noise(3000), bytes.Repeat([]byte("x"), 3000)...)
	ranges, _ := Diff(base, data)
	for _, block := range []*wire.Block{Encode(wire.Sum(data), data), EncodePatch(wire.Sum(data), data, wire.Sum(base), ranges)} {
		raw, _ := block.MarshalVT()
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var block wire.Block
		if block.UnmarshalVT(raw) != nil {
			return
		}
		if got, err := Decode(&block, base); err == nil {
			require.Equal(t, wire.Hash(block.Hash), wire.Sum(got))
		}
	})
}
