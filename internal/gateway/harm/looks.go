package harm

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

const keptLooks = 1 << 16

// Looks remembers what the blocks that this gateway stored look like, until their commits come.
// Full blocks have their own list, since a large file's commit comes long after its first block.
type Looks struct {
	short, full *lru.Cache[wire.Hash, brake.Look]
}

// NewLooks returns an empty one.
func NewLooks() Looks {
	short, _ := lru.New[wire.Hash, brake.Look](keptLooks) // Fails only on a size below one.
	full, _ := lru.New[wire.Hash, brake.Look](keptLooks)
	return Looks{short, full}
}

func (l Looks) list(size uint64) *lru.Cache[wire.Hash, brake.Look] {
	if size >= wire.BlockSize {
		return l.full
	}
	return l.short
}

// Note takes a block's plain bytes.
func (l Looks) Note(hash wire.Hash, data []byte) {
	l.list(uint64(len(data))).Add(hash, brake.LookAt(data))
}

// Of returns the look of each op's first block, or zero.
func (l Looks) Of(ops []*wire.Op) []uint64 {
	found := make([]uint64, len(ops))
	for i, op := range ops {
		if content := op.GetContent(); len(content.GetHashes()) >= wire.HashSize {
			look, _ := l.list(content.Size).Get(content.BlockHash(0))
			found[i] = uint64(look)
		}
	}
	return found
}
