package deferral

import (
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// Discarded returns the entries whose queued ops must all go, if the chosen ones do.
// A file that comes back needs its directory back, and a directory that goes takes along what was put in it.
func Discarded(queue []*entry.Queued, chosen func(*entry.Queued) bool) map[uint64]bool {
	created, deleted := map[uint64]bool{}, map[uint64]bool{}
	ops, inside := map[uint64][]*entry.Queued{}, map[uint64][]uint64{}
	var todo []uint64
	for _, q := range queue {
		ops[q.Entry] = append(ops[q.Entry], q)
		created[q.Entry] = created[q.Entry] || q.Op.Verb == wire.Op_CREATE
		deleted[q.Entry] = deleted[q.Entry] || q.Op.Verb == wire.Op_DELETE
		inside[q.Op.Place.Directory] = append(inside[q.Op.Place.Directory], q.Entry)
		if chosen(q) {
			todo = append(todo, q.Entry)
		}
	}
	discarded := map[uint64]bool{}
	for ; len(todo) > 0; todo = todo[1:] {
		id := todo[0]
		if discarded[id] {
			continue
		}
		if discarded[id] = true; created[id] {
			todo = append(todo, inside[id]...)
			continue
		}
		for _, q := range ops[id] {
			if q.From != nil && deleted[q.From.Directory] {
				todo = append(todo, q.From.Directory)
			}
		}
	}
	return discarded
}
