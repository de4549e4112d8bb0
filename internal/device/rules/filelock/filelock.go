// Package filelock decides flock and fcntl locks among the programs on one device, by Linux's rules.
// It does no I/O and never blocks: a request that must wait is kept, and Granted later names it.
package filelock

import (
	"iter"
	"math"
	"slices"
)

// Mode says whom a lock keeps out.
type Mode uint8

// A request for None unlocks.
const (
	None Mode = iota
	Shared
	Exclusive
)

// Owner is a process or an open file. Its own locks never stand in its way.
type Owner struct {
	ID    uint64
	Flock bool // Locks by flock and by fcntl ignore each other.
}

// Lock is held or wanted.
type Lock struct {
	File        uint64
	Owner       Owner
	Mode        Mode
	First, Last uint64 // Bytes.
	// Node and Handle are the revision and the open file that it came through.
	Node, Handle uint64
	Process      uint32
	// OfProcess is set on an fcntl lock that is known not to be an open file's. Any thread may end one of those, so they are in no deadlock.
	OfProcess bool
}

// IsWhole reports whether it covers all that its file could ever hold.
func (l Lock) IsWhole() bool { return l.First == 0 && l.Last == math.MaxInt64 }

func (l Lock) overlaps(other Lock) bool { return l.First <= other.Last && other.First <= l.Last }

func (l Lock) blocks(wanted Lock) bool {
	return l.Owner != wanted.Owner && l.Owner.Flock == wanted.Owner.Flock && l.overlaps(wanted) &&
		wanted.Mode != None && max(l.Mode, wanted.Mode) == Exclusive
}

// holdsUp reports whether a process's wait for l keeps it from ending a lock. No open file has two handles.
func (l Lock) holdsUp(held Lock) bool {
	return l.Owner == held.Owner && (l.OfProcess || l.Handle != held.Handle)
}

// joins reports whether two locks of one owner can be told as one.
func (l Lock) joins(other Lock) bool {
	return l.Mode == other.Mode && l.Handle == other.Handle && (l.overlaps(other) || l.Last+1 == other.First || other.Last+1 == l.First)
}

type waiter struct {
	Lock
	request uint64
}

type file struct {
	held    []Lock
	waiting []waiter // Oldest first.
}

// Table is every lock on a device. The zero value is empty.
type Table struct {
	files   map[uint64]*file
	waiting map[uint64]Lock // By request.
	granted []uint64
	changed []uint64
}

// Blocker returns a lock that stands in the way of another, if any does.
func (t *Table) Blocker(wanted Lock) (Lock, bool) {
	return t.find(wanted.File, func(l Lock) bool { return l.blocks(wanted) })
}

// Own returns a lock that the same owner has on some of the same bytes.
func (t *Table) Own(asked Lock) (Lock, bool) {
	return t.find(asked.File, func(l Lock) bool { return l.Owner == asked.Owner && l.overlaps(asked) })
}

func (t *Table) find(id uint64, match func(Lock) bool) (Lock, bool) {
	if f := t.files[id]; f != nil {
		if i := slices.IndexFunc(f.held, match); i >= 0 {
			return f.held[i], true
		}
	}
	return Lock{}, false
}

// Try takes, changes or removes a lock, unless it returns one that is in the way.
func (t *Table) Try(wanted Lock) (blocker Lock, blocked bool) {
	if t.files == nil {
		t.files, t.waiting = map[uint64]*file{}, map[uint64]Lock{}
	}
	if t.files[wanted.File] == nil {
		t.files[wanted.File] = new(file)
	}
	f := t.files[wanted.File]
	if blocker, blocked = t.Blocker(wanted); !blocked {
		f.put(wanted)
	} else if wanted.Owner.Flock { // flock lets go before it waits, so two that both want more cannot deadlock.
		f.held = slices.DeleteFunc(f.held, func(l Lock) bool { return l.Owner == wanted.Owner })
	} else {
		return blocker, true
	}
	t.wake(wanted.File)
	return blocker, blocked
}

// put gives some bytes a new mode, whatever their owner had there.
func (f *file) put(wanted Lock) {
	var rest []Lock
	f.held = slices.DeleteFunc(f.held, func(l Lock) bool {
		switch {
		case l.Owner != wanted.Owner:
			return false
		case l.joins(wanted):
			wanted.First, wanted.Last = min(l.First, wanted.First), max(l.Last, wanted.Last)
			return true
		case !l.overlaps(wanted):
			return false
		}
		if before := l; l.First < wanted.First {
			before.Last = wanted.First - 1
			rest = append(rest, before)
		}
		if after := l; l.Last > wanted.Last {
			after.First = wanted.Last + 1
			rest = append(rest, after)
		}
		return true
	})
	if wanted.Mode != None {
		rest = append(rest, wanted)
	}
	for _, l := range rest { // In order, since a query reports the first.
		i := slices.IndexFunc(f.held, func(other Lock) bool { return other.First > l.First })
		if i < 0 {
			i = len(f.held)
		}
		f.held = slices.Insert(f.held, i, l)
	}
}

// wake grants what can be granted. One grant may weaken a lock, and so allow another.
func (t *Table) wake(id uint64) {
	f := t.files[id]
	t.changed = append(t.changed, id)
	for again := true; again; {
		before := len(f.waiting)
		f.waiting = slices.DeleteFunc(f.waiting, func(w waiter) bool {
			if _, blocked := t.Blocker(w.Lock); blocked {
				return false
			}
			f.put(w.Lock)
			delete(t.waiting, w.request)
			t.granted = append(t.granted, w.request)
			return true
		})
		again = len(f.waiting) < before
	}
	if len(f.held) == 0 {
		delete(t.files, id)
	}
}

// Wait keeps a request that Try has just refused, unless its owner would be waiting for itself.
func (t *Table) Wait(request uint64, wanted Lock) (deadlock bool) {
	if !wanted.Owner.Flock && t.waitsFor(wanted, wanted, map[uint64]bool{}) {
		return true
	}
	f := t.files[wanted.File]
	f.waiting, t.waiting[request] = append(f.waiting, waiter{wanted, request}), wanted
	return false
}

func (t *Table) waitsFor(wanted, first Lock, visited map[uint64]bool) bool {
	for _, held := range t.files[wanted.File].held {
		if !held.blocks(wanted) {
			continue
		} else if first.holdsUp(held) {
			return true
		}
		for request, next := range t.waiting {
			if !next.holdsUp(held) || visited[request] {
				continue
			}
			if visited[request] = true; t.waitsFor(next, first, visited) {
				return true
			}
		}
	}
	return false
}

// Cancel drops a request, if it is waiting.
func (t *Table) Cancel(request uint64) {
	if wanted, waits := t.waiting[request]; waits {
		f := t.files[wanted.File]
		f.waiting = slices.DeleteFunc(f.waiting, func(w waiter) bool { return w.request == request })
		delete(t.waiting, request)
	}
}

// Drop removes those of a file's locks that match.
func (t *Table) Drop(id uint64, match func(Lock) bool) {
	if f := t.files[id]; f != nil {
		f.held = slices.DeleteFunc(f.held, match)
		t.wake(id)
	}
}

// Granted returns the waiting requests that have got their locks since it was last called.
func (t *Table) Granted() []uint64 {
	granted := t.granted
	t.granted = nil
	return granted
}

// Changed returns the files whose locks may have changed since it was last called.
func (t *Table) Changed() []uint64 {
	changed := t.changed
	t.changed = nil
	return changed
}

// Held returns a file's locks, until the next change.
func (t *Table) Held(id uint64) []Lock {
	if f := t.files[id]; f != nil {
		return f.held
	}
	return nil
}

// All yields every lock that is held.
func (t *Table) All() iter.Seq[Lock] {
	return func(yield func(Lock) bool) {
		for _, f := range t.files {
			for _, held := range f.held {
				if !yield(held) {
					return
				}
			}
		}
	}
}
