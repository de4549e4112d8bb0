package outbox

import (
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

var sheets wire.Sheets

// Fold has the op share hashes with the others of its file.
func (p *Pending) Fold() { p.Op.Content = sheets.Fold(p.Op.Content) }

func (p *Pending) unfolded() *entry.Queued {
	queued := p.CloneVT()
	queued.Op.Content = queued.Op.Content.Unfolded()
	return queued
}

// MarshalVT encodes what outlives a restart.
func (p *Pending) MarshalVT() ([]byte, error) {
	if p.Op.Content.IsFolded() {
		return p.unfolded().MarshalVT()
	}
	return p.Queued.MarshalVT()
}

// A core keeps about this much for each op, and this many copies of each sheet that it changes, and of a reference to each.
const opBytes, hashCopies, referenceBytes = 4 << 10, 4, 24

// WeightOf estimates the memory that one op takes.
func WeightOf(q *entry.Queued) int64 {
	all := wire.BlockCount(q.Op.Content.GetSize()) * wire.HashSize
	changed := (len(q.Blocks) + 2) * wire.SheetBytes // The ends of a list are not shared.
	return opBytes + hashCopies*int64(min(all, changed+all/wire.SheetBytes*referenceBytes))
}

// Weight estimates the memory that all queued ops take.
func (b *Outbox[O]) Weight() (bytes int64) {
	for _, q := range b.queues {
		bytes += q.weight
	}
	return bytes
}
