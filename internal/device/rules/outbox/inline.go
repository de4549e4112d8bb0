package outbox

import (
	"context"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// maxInlineBlocks is how many changed blocks of one op may go inline, as patches.
const maxInlineBlocks = 8

// Content is the bytes that an op saves.
type Content interface {
	// Block returns a block, checked against its hash.
	Block(ctx context.Context, index int) ([]byte, error)
	// Patch returns a block as a small edit of one that the servers have, or nil.
	Patch(ctx context.Context, index int) (*wire.Block, error)
	Close()
}

// inlineBytes is the most that an op adds to a commit.
func (p *Pending) inlineBytes() int {
	switch size := p.Op.Content.GetSize(); {
	case p.State != Ready:
		return 0
	case size > wire.MaxSmallBytes && len(p.Blocks) == 0:
		return 0
	default:
		return int(min(size, wire.MaxInlineBlockBytes))
	}
}

func (p *Pending) newBytes() (bytes int) {
	for _, index := range p.Blocks {
		bytes += p.Op.Content.BlockLength(int(index))
	}
	return bytes
}

// InlineBlocks reads what goes with an op that has content, or reports that it needs an upload.
// It leaves out a block that it cannot read: the servers then say whether they need it,
// and the upload repairs it or gives the save up.
func InlineBlocks(ctx context.Context, op *entry.Queued, content Content) (blocks []*wire.Block, fits bool) {
	wanted, indexes := op.Op.Content, op.Blocks
	if wanted.Size <= wire.MaxSmallBytes {
		indexes = []uint32{0} // Even if the servers have it, the other members may not.
	}
	room := wire.MaxInlineBlockBytes
	for _, index := range indexes {
		block, _ := content.Patch(ctx, int(index))
		if block == nil && wanted.BlockLength(int(index)) > room || len(block.GetData()) > room {
			return nil, false
		}
		if block == nil {
			data, err := content.Block(ctx, int(index))
			if err != nil {
				continue
			}
			hash := wanted.BlockHash(int(index))
			block = &wire.Block{Hash: hash[:], Data: data}
		}
		blocks, room = append(blocks, block), room-len(block.Data)
	}
	return blocks, true
}
