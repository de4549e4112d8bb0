package held

import (
	"bytes"
	"io"
	"slices"
	"unicode"

	"github.com/zeebo/xxh3"
)

// Held text may come back changed, by a way that cannot be followed. A save that has
// much the same words, and no more of them, is marked. One that has more may be the text made whole.

// Resembles is the reason for that mark.
const Resembles = "it has much the same words as an unfinished file that was held, and no more"

const (
	// likenessSpan is how much is read, from the end: that is where a cut text differs from a whole one.
	likenessSpan = 64 << 10
	leastWords   = 4
	sampledPairs = 128
	lastPairs    = 16
)

// Likeness outlasts changes of case, punctuation, the order of lines and some words. It is zero for what is not text.
type Likeness struct {
	Words int64    // An estimate, for all of it.
	Pairs []uint32 // The least hashes of neighbouring words, in order.
	End   uint32   `json:",omitempty"` // A sum of the last of them, which tells where it was cut.
}

// LikenessOf is zero for what cannot be read.
func LikenessOf(r io.ReaderAt, size int64) Likeness {
	text, err := io.ReadAll(io.NewSectionReader(r, max(0, size-likenessSpan), min(size, likenessSpan)))
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return Likeness{}
	}
	var pairs []uint32
	for line := range bytes.Lines(bytes.ToLower(text)) {
		var last uint64
		for word := range bytes.FieldsFuncSeq(line, func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }) {
			pairs, last = append(pairs, uint32(xxh3.HashSeed(word, last)>>32)), xxh3.Hash(word)
		}
	}
	words, end := int64(len(pairs)), uint32(1)
	for _, pair := range pairs[max(0, len(pairs)-lastPairs):] {
		end = 31*end + pair
	}
	slices.Sort(pairs)
	if pairs = slices.Compact(pairs); len(pairs) < leastWords {
		return Likeness{}
	}
	return Likeness{words * size / int64(len(text)), slices.Clone(pairs[:min(len(pairs), sampledPairs)]), end}
}

// MayComeOf reports whether the two share a third of their pairs, and l has hardly more words.
func (l Likeness) MayComeOf(text Likeness) bool {
	sampled, shared := 0, 0
	for a, b := l.Pairs, text.Pairs; len(a)+len(b) > 0 && sampled < sampledPairs; sampled++ {
		switch {
		case len(b) == 0 || len(a) > 0 && a[0] < b[0]:
			a = a[1:]
		case len(a) == 0 || b[0] < a[0]:
			b = b[1:]
		default:
			a, b, shared = a[1:], b[1:], shared+1
		}
	}
	return shared > 0 && 3*shared >= sampled && l.Words <= text.Words+text.Words/50+1
}
