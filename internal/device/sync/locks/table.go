// Package locks is a device's side of the locks that hold across devices: its copy of each folder's,
// the names that take one when opened, and the keeper that takes and releases them.
//
// The shard enforces a lock. All that is here only spares a person work that would become a conflict copy.
// The locks of flock and fcntl, which hold on one device, are package filelock.
package locks

import (
	"iter"

	"vouch/internal/wire"
)

// Table is a copy of one folder's locks. The zero value is right for a folder that never had one.
type Table struct {
	byPlace map[uint64]map[string]*wire.Lock
	byFile  map[uint64]*wire.Lock
	count   int
	version uint64
	stale   bool

	reading bool
	heard   []*wire.LockNews // While reading, since the list may be the older.
}

// Change is what became of the lock at one place. One side may be nil.
type Change struct{ Before, After *wire.Lock }

// Recall adds a lock that was stored. Whether it still stands is not known.
func (t *Table) Recall(lock *wire.Lock) {
	t.put(lock.Place, lock)
	t.stale = true
}

// Len counts the locks.
func (t *Table) Len() int { return t.count }

// LenIn counts those on the names in a directory.
func (t *Table) LenIn(directory uint64) int { return len(t.byPlace[directory]) }

// At returns the lock on a name, or nil.
func (t *Table) At(place *wire.Place) *wire.Lock {
	return t.byPlace[place.GetDirectory()][string(place.GetName())]
}

// Of returns the lock on a file, wherever this device shows it, or else on the name that it has here.
func (t *Table) Of(file uint64, place *wire.Place) *wire.Lock {
	if lock := t.byFile[file]; lock != nil {
		return lock
	}
	return t.At(place)
}

// All visits the locks in any order.
func (t *Table) All() iter.Seq[*wire.Lock] { return t.In(func(uint64) bool { return true }) }

// In visits the locks in each directory that passes a test.
func (t *Table) In(within func(directory uint64) bool) iter.Seq[*wire.Lock] {
	return func(yield func(*wire.Lock) bool) {
		for directory, names := range t.byPlace {
			if !within(directory) {
				continue
			}
			for _, lock := range names {
				if !yield(lock) {
					return
				}
			}
		}
	}
}

// Stale reports whether the locks have to be read anew.
func (t *Table) Stale() bool { return t.stale }

// Doubt follows a new connection, which may be to servers that have forgotten the locks and so say nothing of them.
func (t *Table) Doubt() {
	t.stale, t.version = t.stale || t.count > 0, 0
}

// Hear takes news, which may come twice or out of order.
func (t *Table) Hear(news *wire.LockNews) (changes []Change) {
	if t.reading {
		t.heard = append(t.heard, news)
	}
	version := news.GetSummary().GetVersion()
	switch isStep := len(news.GetEnded())+len(news.GetBegun()) > 0; {
	case !isStep && t.count == 0 && news.GetSummary().GetCount() == 0 && version >= t.version:
		t.version, t.stale = version, false
	case !isStep:
		t.stale = t.stale || version != t.version
	case version > t.version:
		t.version, t.stale = version, t.stale || version != t.version+1
		for _, place := range news.Ended {
			changes = append(changes, t.put(place, nil)...)
		}
		for _, lock := range news.Begun {
			changes = append(changes, t.put(lock.GetPlace(), lock)...)
		}
	}
	return changes
}

// BeginRead precedes a request for the whole list. EndRead must follow, before the next.
func (t *Table) BeginRead() { t.reading = true }

// EndRead takes the list, or nil if the request failed.
func (t *Table) EndRead(list *wire.LocksReply) (changes []Change) {
	heard := t.heard
	if t.reading, t.heard = false, nil; list == nil {
		return nil
	}
	next := Table{version: list.Summary.GetVersion()}
	for _, lock := range list.Locks {
		next.put(lock.GetPlace(), lock)
	}
	for _, news := range heard {
		next.Hear(news)
	}
	for lock := range t.All() {
		if next.At(lock.Place) == nil {
			changes = append(changes, Change{Before: lock})
		}
	}
	for lock := range next.All() {
		if before := t.At(lock.Place); !before.EqualVT(lock) {
			changes = append(changes, Change{before, lock})
		}
	}
	*t = next
	return changes
}

// put returns its change, if it makes one. A nil lock frees the place.
func (t *Table) put(place *wire.Place, lock *wire.Lock) []Change {
	before := t.At(place)
	if place == nil || before == nil && lock == nil {
		return nil
	}
	if t.count == 0 {
		t.byPlace, t.byFile = map[uint64]map[string]*wire.Lock{}, map[uint64]*wire.Lock{}
	}
	names := t.byPlace[place.Directory]
	if before != nil {
		t.count--
		if delete(names, string(place.Name)); t.byFile[before.File] == before {
			delete(t.byFile, before.File)
		}
	}
	if lock != nil {
		lock = lock.CloneVT() // It must not keep its frame alive.
		t.count++
		if names == nil {
			names = map[string]*wire.Lock{}
		}
		names[string(place.Name)], t.byFile[lock.File] = lock, lock
	}
	if t.byPlace[place.Directory] = names; len(names) == 0 {
		delete(t.byPlace, place.Directory)
	}
	return []Change{{before, lock}}
}
