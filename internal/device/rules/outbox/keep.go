package outbox

import (
	"slices"

	"vouch/internal/wire"
)

// Uncommitted is one folder's blocks that are being uploaded, or have been and wait for their commit.
// No revision names them, so collection takes them unless the servers are told to keep them.
type Uncommitted struct {
	Folder uint64
	Blocks int
	// Losses is the most times that one of their saves has had to send blocks again.
	Losses int

	saves []uncommitted
}

type uncommitted struct {
	content *wire.Content
	blocks  []uint32
}

// Hashes needs no lock.
func (u Uncommitted) Hashes() []wire.Hash {
	hashes := make([]wire.Hash, 0, u.Blocks)
	for _, save := range u.saves {
		for _, index := range save.blocks {
			hashes = append(hashes, save.content.BlockHash(int(index)))
		}
	}
	return hashes
}

// Uncommitted leaves out the folders whose changes the servers do not take, since that may last.
func (b *Outbox[O]) Uncommitted() (folders []Uncommitted) {
	for _, q := range b.queues {
		if !q.MaySend() || q.uploading == 0 && len(q.out) == 0 {
			continue
		}
		u := Uncommitted{Folder: q.folder.Id}
		for _, o := range q.Ops {
			if p := o.pending(); p.State == Uploading || p.confirmed && (p.State == NeedsUpload || p.State == Uploaded || p.State == Sent) {
				u.saves, u.Blocks, u.Losses = append(u.saves, uncommitted{p.Op.Content, p.Blocks}), u.Blocks+len(p.Blocks), max(u.Losses, p.losses)
			}
		}
		if u.Blocks > 0 {
			folders = append(folders, u)
		}
	}
	return folders
}

// lack hears which of an op's blocks its commit could not be sure of.
func (p *Pending) lack(blocks []uint32) {
	known := len(p.Blocks)
	p.Blocks = slices.Compact(slices.Sorted(slices.Values(slices.Concat(blocks, p.Blocks))))
	if p.lacking = blocks; p.confirmed && len(p.Blocks) < known+len(blocks) {
		p.losses++
	}
}

// toUpload leaves out what an earlier upload has confirmed, so that no block is read twice for another's loss.
func (p *Pending) toUpload() []uint32 {
	if p.confirmed && len(p.lacking) > 0 {
		return p.lacking
	}
	return p.Blocks
}
