package blocktree

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/wire"
)

// Cutter makes parts of blocks that are in memory. It is safe for concurrent use.
type Cutter struct{ trees *lru.Cache[wire.Hash, Tree] }

// NewCutter returns one that keeps up to 2 MiB of trees.
func NewCutter() Cutter {
	trees, _ := lru.New[wire.Hash, Tree](256) // The size is positive.
	return Cutter{trees}
}

// Cut returns a part of a checked block, with its proof. It returns the block itself if that is not plain, or has no such part.
func (c Cutter) Cut(block *wire.Block, part *wire.Range) *wire.Block {
	if part == nil || block == nil || block.Compressed || block.Patch != nil || block.Proof != nil {
		return block
	}
	r := &wire.PartRequest{Hash: block.Hash, Size: uint32(len(block.Data)), Offset: part.Offset, Length: part.Length}
	if CheckRequest(r) != nil {
		return block
	}
	tree, known := c.trees.Get(wire.Hash(block.Hash))
	if !known {
		if tree = Of(block.Data); tree.Sum() != wire.Hash(block.Hash) {
			return block
		}
		c.trees.Add(wire.Hash(block.Hash), tree)
	}
	return &wire.Block{Hash: block.Hash, Data: block.Data[r.Offset:][:r.Length], Proof: tree.Prove(r), SentNs: time.Now().UnixNano()}
}
