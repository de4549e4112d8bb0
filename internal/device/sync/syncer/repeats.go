package syncer

import (
	"vouch/internal/device/rules/lately"
	"vouch/internal/wire"
)

// A commit brings a small file's bytes even if the servers have them, since its members may not. They do have those of one that
// was sent just before, as in a copied tree or a package store. So such a new file is only named.

// repeats remembers the small blocks of the latest commits that were taken.
type repeats struct{ sent lately.Blocks }

func mayRepeat(block *wire.Block) bool { return block.Patch == nil && lately.IsWorth(len(block.Data)) }

// without returns the blocks that a commit has to bring, and the hashes of those that it need not.
func (r *repeats) without(request *wire.CommitRequest) (blocks []*wire.Block, inherited []byte) {
	edits, brought := map[string]bool{}, map[string]bool{}
	for _, op := range request.Ops {
		if op.Verb != wire.Op_CREATE && op.Content.GetSize() <= wire.MaxSmallBytes {
			edits[string(op.Content.GetHashes())] = true
		}
	}
	for _, block := range request.Blocks {
		switch {
		case !mayRepeat(block):
			blocks = append(blocks, block)
		case brought[string(block.Hash)]:
		case !edits[string(block.Hash)] && r.sent.Get(wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(block.Hash)}) != 0:
			inherited = append(inherited, block.Hash...)
		default:
			blocks, brought[string(block.Hash)] = append(blocks, block), true
		}
	}
	return blocks, inherited
}

// note hears a commit's reply.
func (r *repeats) note(request *wire.CommitRequest, reply *wire.CommitReply) {
	for _, hash := range wire.SplitHashes(reply.GetMissing()) {
		r.sent.Put(wire.BlockKey{Folder: request.Folder, Hash: hash}, 0)
	}
	for _, block := range request.Blocks {
		if len(reply.GetOutcomes()) > 0 && mayRepeat(block) {
			r.sent.Put(wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(block.Hash)}, 1)
		}
	}
}
