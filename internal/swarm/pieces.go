package swarm

import (
	"iter"
	"math/bits"

	"vouch/internal/wire"
)

// A block spreads in pieces, each of which is checked and passed on by itself. These are part of the protocol.
const (
	BlockPieces = 64
	PieceBytes  = wire.BlockSize / BlockPieces
)

// Pieces is a set of one block's.
type Pieces uint64

// PiecesOf returns all those of a block of some size.
func PiecesOf(size int) Pieces { return 1<<((size+PieceBytes-1)/PieceBytes) - 1 }

// Touched returns those that have any of some bytes.
func Touched(r *wire.Range) Pieces {
	return PiecesOf(int(r.Offset+r.Length)) &^ (1<<(r.Offset/PieceBytes) - 1)
}

// Count returns how many there are.
func (p Pieces) Count() int { return bits.OnesCount64(uint64(p)) }

// Span returns the bytes from the first to the last, in a block of some size that has them.
func (p Pieces) Span(size int) *wire.Range {
	start := bits.TrailingZeros64(uint64(p)) * PieceBytes
	return &wire.Range{Offset: uint32(start), Length: uint32(min(bits.Len64(uint64(p))*PieceBytes, size) - start)}
}

// Runs yields them in order, with up to most adjacent ones together.
func (p Pieces) Runs(most int) iter.Seq[Pieces] {
	return func(yield func(Pieces) bool) {
		for rest := p; rest != 0; {
			run := (rest &^ (rest + rest&-rest)).run(most, 0)
			if rest &^= run; !yield(run) {
				return
			}
		}
	}
}

// last returns those within a length of the end.
func (p Pieces) last(length int) Pieces { return p &^ (1<<max(bits.Len64(uint64(p))-length, 0) - 1) }

// run returns the next one, going round from a number, and any others of the length that begins there.
func (p Pieces) run(length, from int) Pieces {
	first := (from + bits.TrailingZeros64(bits.RotateLeft64(uint64(p), -from))) % BlockPieces
	return p & Pieces(bits.RotateLeft64(1<<length-1, first))
}
