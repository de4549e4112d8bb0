package layers

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// stack does with one block's sources what a gateway does, and counts the bytes that it stores.
type stack struct {
	sources [][]byte
	stored  int
}

func (s *stack) change(t *testing.T, base, data []byte) {
	var lengths []uint32
	for _, source := range s.sources {
		lengths = append(lengths, uint32(len(source)))
	}
	spans := changes(base, data)
	kept := keep(lengths, lengthOf(spans))
	for _, merged := range s.sources[kept:] {
		d, err := decode(merged)
		require.NoError(t, err)
		spans = append(spans, d.spans...)
	}
	layer := encode(data, spans)
	if s.sources = append(s.sources[:kept], layer); !pays(append(lengths[:kept], uint32(len(layer))), len(base), len(data)) {
		s.sources = [][]byte{data}
	}
	s.stored += len(s.sources[len(s.sources)-1])
	require.LessOrEqual(t, len(s.sources), 1+mostLayers)
}

func noise(r *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

func TestAnyRunOfChangesIsMadeAgainByItsSources(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		base := noise(r, 40_000)
		s := stack{sources: [][]byte{base}}
		for range 100 {
			data, length := slices.Clone(base), 1+r.IntN(1<<r.IntN(12))
			switch r.IntN(5) {
			case 0:
				data = append(data, noise(r, length)...)
			case 1:
				data = append(data, make([]byte, length)...)
			case 2:
				data = data[:max(len(data)-length, leastBlock)]
			default:
				for range 1 + r.IntN(3) {
					copy(data[r.IntN(len(data)):], noise(r, length))
				}
			}
			s.change(t, base, data)
			made, err := apply(s.sources[0], s.sources[1:]...)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, made), "seed %d", seed)
			base = data
		}
	}
}

func TestChangesCostAFewTimesTheirBytes(t *testing.T) {
	for _, c := range []struct {
		name                 string
		length, times, limit int
		appends              bool
	}{
		{"ten pages", 4096, 10, 1, false},
		{"a hundred pages", 4096, 100, 4, false},
		{"a thousand pages", 4096, 1000, 6, false},
		{"lines", 64, 300, 6, true},
		{"chunks", 1024, 300, 5, true},
	} {
		r := rand.New(rand.NewPCG(1, 0))
		base := noise(r, 1<<20)
		s := stack{sources: [][]byte{base}}
		for range c.times {
			data := slices.Clone(base)
			if c.appends {
				data = append(data, noise(r, c.length)...)
			} else {
				copy(data[r.IntN(len(data)/c.length)*c.length:], noise(r, c.length))
			}
			s.change(t, base, data)
			base = data
		}
		ratio := float64(s.stored) / float64(c.length*c.times)
		t.Logf("%s: %.2f", c.name, ratio)
		require.Less(t, ratio, 1.01*float64(c.limit), c.name)
	}
}

func TestALayersBytesNeverChange(t *testing.T) {
	layer := []byte("\x01\x0c\x01\x02OO\x06\x03new")
	require.Equal(t, layer, encode([]byte("gOOd old new"), []span{{9, 14}, {2, 3}, {1, 2}}))
	made, err := apply([]byte("good old"), layer)
	require.NoError(t, err)
	require.Equal(t, "gOOd old\x00new", string(made))
}

func FuzzNoLayerMakesMoreThanABlock(f *testing.F) {
	f.Add([]byte("good old"), []byte("\x01\x0c\x01\x02OO\x06\x03new"))
	f.Add([]byte{}, []byte("\x01\x02\x03\x01x"))
	f.Fuzz(func(t *testing.T, base, layer []byte) {
		if made, err := apply(base, layer, layer); err == nil {
			require.LessOrEqual(t, len(made), wire.BlockSize)
		}
	})
}
