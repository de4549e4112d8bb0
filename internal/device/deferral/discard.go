package deferral

import (
	"cmp"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// Discarded returns the entries whose queued ops must all go, if the chosen ones do.
// A file that comes back needs its directory back, and a directory that goes takes along what was put in it.
// A file that was moved over another comes back with that. stored gives what the servers have of an entry.
func Discarded(queue []*entry.Queued, chosen func(*entry.Queued) bool, stored func(id uint64) *wire.Content) map[uint64]bool {
	movedIn := sources(queue, stored)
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
		todo = append(todo, movedIn[id]...)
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

// sources returns the files that were moved over each. That is queued as a save, and then a deletion of a file with the same bytes.
func sources(queue []*entry.Queued, stored func(id uint64) *wire.Content) map[uint64][]uint64 {
	movedIn, holds, savedTo := map[uint64][]uint64{}, map[uint64]*wire.Content{}, map[entry.ContentKey]uint64{}
	type name struct {
		directory uint64
		name      string
	}
	nameOf, lastAt := func(q *entry.Queued) name { return name{q.Op.Place.Directory, string(q.Op.Place.Name)} }, map[name]uint64{}
	for _, q := range queue {
		lastAt[nameOf(q)] = q.Entry
	}
	nameFree := map[uint64]bool{}
	for _, q := range queue {
		if q.Op.Content != nil {
			if holds[q.Entry] = q.Op.Content; q.Op.Content.Size > 0 {
				savedTo[entry.KeyOf(q.Op.Content)] = q.Entry
			}
		} else if q.Op.Verb == wire.Op_DELETE {
			nameFree[q.Entry] = lastAt[nameOf(q)] == q.Entry
			bytes := entry.KeyOf(cmp.Or(holds[q.Entry], stored(q.Entry)))
			if target, saved := savedTo[bytes]; saved {
				if nameFree[q.Entry] { // Otherwise a later file has its name, and keeps that.
					movedIn[target] = append(movedIn[target], q.Entry)
				}
				delete(savedTo, bytes)
			}
		}
	}
	// In a chain of moves or a swap, a source may be deleted first, or be saved with bytes that another file has lost.
	lostBy := map[entry.ContentKey]uint64{}
	for _, q := range slices.Backward(queue) { // Of equal files, the first.
		if had := stored(q.Entry); had.GetSize() > 0 && (q.Op.Verb == wire.Op_DELETE || q.Op.Content != nil && !entry.SameContent(had, holds[q.Entry])) {
			lostBy[entry.KeyOf(had)] = q.Entry
		}
	}
	for target, content := range holds {
		if source := lostBy[entry.KeyOf(content)]; nameFree[source] || holds[source] != nil && lostBy[entry.KeyOf(holds[source])] != 0 {
			movedIn[target] = append(movedIn[target], source)
		}
	}
	return movedIn
}
