package swarm

import (
	"iter"
	"math/bits"

	"vouch/internal/wire"
)

// A block spreads in pieces, each of which is checked and passed on by itself. These are part of the protocol.
const (
	PieceBytes  = 256 << 10
	BlockPieces = wire.BlockSize / PieceBytes
)

// Pieces is a set of one block's.
type Pieces uint16

// PiecesOf returns all those of a block of some size.
func PiecesOf(size int) Pieces { return 1<<min((size+PieceBytes-1)/PieceBytes, BlockPieces) - 1 }

// Count returns how many there are.
func (p Pieces) Count() int { return bits.OnesCount16(uint16(p)) }

// Each yields their numbers in order.
func (p Pieces) Each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := p; rest != 0 && yield(bits.TrailingZeros16(uint16(rest))); {
			rest &= rest - 1
		}
	}
}

// some returns up to count of them, going round from a number.
func (p Pieces) some(count, from int) Pieces {
	turned := bits.RotateLeft16(uint16(p), -from)
	rest := turned
	for ; count > 0 && rest != 0; count-- {
		rest &= rest - 1
	}
	return Pieces(bits.RotateLeft16(turned&^rest, from))
}
