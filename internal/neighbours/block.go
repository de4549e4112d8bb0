package neighbours

import (
	"sync"

	"vouch/internal/blocktree"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// Block is a whole one, ready to be given in pieces.
type Block struct {
	key  wire.BlockKey
	data []byte
	tree func() blocktree.Tree
}

// NewBlock takes bytes that are not changed afterwards.
func NewBlock(key wire.BlockKey, data []byte) *Block {
	return &Block{key, data, sync.OnceValue(func() blocktree.Tree { return blocktree.Of(data) })}
}

// Piece returns one with its proof, or nil if there is no such piece, or no block.
func (b *Block) Piece(number int) *wire.Part {
	if b == nil || len(b.data) <= max(number*swarm.PieceBytes, wire.MaxSmallBytes) {
		return nil
	}
	r := pieceOf(b.key.Hash[:], uint32(len(b.data)), number)
	return &wire.Part{Data: b.data[r.Offset:][:r.Length], Proof: b.tree().Prove(r)}
}

func pieceOf(hash []byte, size uint32, number int) *wire.PartRequest {
	offset := uint32(number * swarm.PieceBytes)
	return &wire.PartRequest{Hash: hash, Size: size, Offset: offset, Length: min(swarm.PieceBytes, size-offset)}
}

func piecesOf(want *wire.SiteWant) swarm.Pieces {
	return swarm.Pieces(want.Pieces) & swarm.PiecesOf(int(want.Size))
}

// sound reports whether some pieces are just those wanted, by the block's hash.
func sound(want *wire.SiteWant, given *wire.SitePieces) bool {
	rest := given.All
	for number := range piecesOf(want).Each() {
		if len(rest) == 0 || rest[0] == nil || blocktree.Verify(pieceOf(want.Hash, want.Size, number), rest[0]) != nil {
			return false
		}
		rest = rest[1:]
	}
	return len(rest) == 0
}
