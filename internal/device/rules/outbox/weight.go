package outbox

import "vouch/internal/wire"

// A core keeps about this much for each op, and this many copies of its content's hashes.
const opBytes, hashCopies = 4 << 10, 4

// WeightOf estimates the memory that one op takes.
func WeightOf(op *wire.Op) int64 { return opBytes + hashCopies*int64(len(op.Content.GetHashes())) }

// Weight estimates the memory that all queued ops take.
func (b *Outbox[O]) Weight() (bytes int64) {
	for _, q := range b.queues {
		bytes += q.weight
	}
	return bytes
}
