package deferral

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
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

// sources returns what must go back with each file that others were moved over: those, and the moved files that have their names now.
func sources(queue []*entry.Queued, stored func(id uint64) *wire.Content) map[uint64][]uint64 {
	end, movedIn := outcomeOf(queue, stored), map[uint64][]uint64{}
	takeAlong := func(target, source uint64) {
		if successor := end.at[end.began[source]]; !end.holdsNewWork(successor) { // Otherwise that keeps the name.
			movedIn[target] = append(movedIn[target], source, cmp.Or(successor, source))
		}
	}
	// A move is queued as a save, and then a deletion of a file with the same bytes.
	holds, savedTo := map[uint64]*wire.Content{}, map[entry.ContentKey]uint64{}
	var previous *entry.Queued
	for _, q := range queue {
		if q.Op.Content != nil {
			if holds[q.Entry] = q.Op.Content; q.Op.Content.Size > 0 {
				savedTo[entry.KeyOf(q.Op.Content)] = q.Entry
			}
		} else if q.Op.Verb == wire.Op_DELETE {
			bytes := entry.KeyOf(cmp.Or(holds[q.Entry], stored(q.Entry)))
			if target, saved := savedTo[bytes]; saved {
				takeAlong(target, q.Entry)
				delete(savedTo, bytes)
			} else if had := cmp.Or(holds[q.Entry], stored(q.Entry)); had != nil && previous.GetOp().GetContent() != nil && entry.SameContent(had, previous.Op.Content) {
				takeAlong(previous.Entry, q.Entry) // Links and empty files are often equal by chance, so the two ops must be neighbours.
			}
		}
		previous = q
	}
	// In a chain of moves or a swap, a source may be deleted first, or be saved with bytes that another file has lost.
	for target, content := range end.holds {
		if source, lost := end.lostBy[entry.KeyOf(content)]; lost && !end.holdsNewWork(source) {
			takeAlong(target, source)
		}
	}
	// The servers would merge an equal copy with the file that has come back to its name, and do to that what was done to the copy.
	owners := map[name]uint64{}
	for _, q := range queue {
		if !end.made[q.Entry] {
			owners[end.began[q.Entry]] = q.Entry
		} else if owner, had := owners[nameOf(q.Op.Place)]; had && q.Op.Verb == wire.Op_CREATE && q.Op.Content != nil &&
			entry.SameContent(stored(owner), q.Op.Content) && !end.holdsNewWork(q.Entry) {
			movedIn[owner] = append(movedIn[owner], q.Entry)
		}
	}
	return movedIn
}

type name struct {
	directory uint64
	name      string
}

func nameOf(place *wire.Place) name { return name{place.Directory, string(place.Name)} }

// outcome is what a whole queue does to the entries that it names.
type outcome struct {
	began  map[uint64]name
	at     map[name]uint64
	holds  map[uint64]*wire.Content // Those that end with other bytes than they began with.
	made   map[uint64]bool
	lostBy map[entry.ContentKey]uint64 // What the servers have of a file, if that no longer holds it. Of equal files, the first.
}

func outcomeOf(queue []*entry.Queued, stored func(id uint64) *wire.Content) outcome {
	o := outcome{map[uint64]name{}, map[name]uint64{}, map[uint64]*wire.Content{}, map[uint64]bool{}, map[entry.ContentKey]uint64{}}
	deleted := map[uint64]bool{}
	for _, q := range slices.Backward(queue) {
		if _, met := o.began[q.Entry]; !met {
			if deleted[q.Entry] = q.Op.Verb == wire.Op_DELETE; !deleted[q.Entry] {
				o.at[nameOf(q.Op.Place)] = q.Entry
			}
		}
		o.began[q.Entry], o.made[q.Entry] = nameOf(cmp.Or(q.From, q.Op.Place)), q.Op.Verb == wire.Op_CREATE
		if q.Op.Content != nil && !deleted[q.Entry] {
			o.holds[q.Entry] = cmp.Or(o.holds[q.Entry], q.Op.Content)
		}
		if had := stored(q.Entry); had.GetSize() > 0 && (deleted[q.Entry] || q.Op.Content != nil && !entry.SameContent(had, o.holds[q.Entry])) {
			o.lostBy[entry.KeyOf(had)] = q.Entry
		}
	}
	maps.DeleteFunc(o.holds, func(id uint64, content *wire.Content) bool {
		return !o.made[id] && entry.SameContent(stored(id), content)
	})
	return o
}

// holdsNewWork reports a new directory, or a file whose bytes came from no other.
func (o outcome) holdsNewWork(id uint64) bool {
	if o.holds[id] == nil {
		return o.made[id]
	}
	return o.lostBy[entry.KeyOf(o.holds[id])] == 0
}
