package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"

	"vouch/internal/wire"
)

// Content is a recipe for a file's bytes, so that no large file has to be held.
type Content struct {
	Size int64
	Seed uint64
	Text bool // Words, which compress to about a third; otherwise noise.
}

// Blocks returns how many blocks the content has.
func (c Content) Blocks() int { return wire.BlockCount(uint64(c.Size)) }

// Block makes block i.
func (c Content) Block(i int) []byte {
	const slack = 8 * wordBytes // Room for the last draw to overshoot.
	length := int(min(wire.BlockSize, c.Size-int64(i)*wire.BlockSize))
	data, rng := make([]byte, length+slack), rand.NewPCG(c.Seed, uint64(i))
	for at := 0; at < length; {
		draw := rng.Uint64()
		// Even text starts with noise, so that short files differ.
		if !c.Text || at == 0 {
			binary.LittleEndian.PutUint64(data[at:], draw)
			at += 8
			continue
		}
		for ; draw != 0; draw >>= 8 {
			at += copy(data[at:], words[byte(draw)])
		}
	}
	return data[:length]
}

const wordBytes = 9

var words = func() (words [256]string) {
	const letters = "eeeettaaooiinnsshrdlcumwfgypbvk"
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range words {
		var word strings.Builder
		for range 2 + rng.IntN(wordBytes-2) {
			word.WriteByte(letters[rng.IntN(len(letters))])
		}
		words[i] = word.String() + " "
	}
	return words
}()
