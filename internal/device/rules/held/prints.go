package held

import (
	"io"

	"github.com/zeebo/xxh3"
)

// Print tells some bytes from others. A hash is zero if its bytes could not be read, or have yet to be.
type Print struct {
	Size int64
	Ends uint64 `json:",omitempty"`
	Sum  uint64 `json:",omitempty"`
}

const endSpan = 64 << 10

// PrintOf reads only the two ends, which with the size tell a stump from a whole file.
func PrintOf(r io.ReaderAt, size int64) Print {
	if size <= 2*endSpan {
		sum := SumOf(r, size)
		return Print{size, sum, sum}
	}
	return Print{Size: size, Ends: hashOf(io.MultiReader(io.NewSectionReader(r, 0, endSpan), io.NewSectionReader(r, size-endSpan, endSpan)), 2*endSpan)}
}

// SumOf reads all of some content, for Print.Sum.
func SumOf(r io.ReaderAt, size int64) uint64 { return hashOf(io.NewSectionReader(r, 0, size), size) }

func hashOf(r io.Reader, size int64) uint64 {
	sum := xxh3.New()
	if read, err := io.CopyBuffer(sum, r, make([]byte, min(size+1, 1<<20))); err != nil || read != size {
		return 0
	}
	return sum.Sum64()
}

// MayEqual is true unless something that is known of both differs.
func (p Print) MayEqual(other Print) bool {
	agree := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	return p.Size == other.Size && agree(p.Ends, other.Ends) && agree(p.Sum, other.Sum)
}

// Equals is sure of it.
func (p Print) Equals(other Print) bool {
	return p.Size == other.Size && (p.Size == 0 || p.Sum != 0 && p.Sum == other.Sum)
}
