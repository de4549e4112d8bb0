// Package backlog has the entries that are behind the remote tree, and what each waits for.
//
// It is a part of the core, as package tree describes.
package backlog

import (
	"iter"
	"maps"
	"slices"
	"time"

	"vouch/internal/device/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	// IsSettling reports a change that waits to become an op.
	IsSettling(tree.Key) bool
	// WaitsForPerson reports a folder whose queue will not move by itself.
	WaitsForPerson(*tree.Folder) bool
}

// Config is what it is made of.
type Config struct {
	Core Core
}

// Backlog is those entries. Its methods need the core locked.
type Backlog struct {
	Config
	incoming map[tree.Key]Arrival
	blocked  map[tree.Key]map[uint64]struct{} // Who waits for each entry.
	claims   map[tree.Spot]uint64             // Who is to get each name.
}

// New starts no work.
func New(cfg Config) *Backlog {
	return &Backlog{cfg, map[tree.Key]Arrival{}, map[tree.Key]map[uint64]struct{}{}, map[tree.Spot]uint64{}}
}

// Arrival is an entry that is behind.
type Arrival struct {
	Seq     uint64 // The oldest revision that it has not caught up with.
	Since   time.Time
	Blocker uint64 // The entry that is in its way, if any.
	ByName  bool   // The blocker has the name that it needs.
	Held    bool   // It waits for a writer or a person.
}

// Of returns how an entry is behind, if it is.
func (b *Backlog) Of(k tree.Key) (_ Arrival, isBehind bool) {
	behind, isBehind := b.incoming[k]
	return behind, isBehind
}

// Has reports whether it is.
func (b *Backlog) Has(k tree.Key) bool {
	_, isBehind := b.incoming[k]
	return isBehind
}

// IsHeld reports one that waits for a writer or a person.
func (b *Backlog) IsHeld(k tree.Key) bool { return b.incoming[k].Held }

// IsInTheWay reports an entry that others wait for.
func (b *Backlog) IsInTheWay(k tree.Key) bool { return b.blocked[k] != nil }

// Len counts the entries that are behind.
func (b *Backlog) Len() int { return len(b.incoming) }

// All yields them.
func (b *Backlog) All() iter.Seq2[tree.Key, Arrival] { return maps.All(b.incoming) }

// Keys lists them.
func (b *Backlog) Keys() []tree.Key { return slices.Collect(maps.Keys(b.incoming)) }

// Set says how one is behind.
func (b *Backlog) Set(k tree.Key, behind Arrival) { b.incoming[k] = behind }

// End says that it has caught up.
func (b *Backlog) End(k tree.Key) { delete(b.incoming, k) }

// Claimant returns the file that is to get a place, or zero.
func (b *Backlog) Claimant(f *tree.Folder, place *wire.Place) uint64 {
	return b.claims[tree.SpotOf(f, place)]
}

// Claims is all of those, to read.
func (b *Backlog) Claims() map[tree.Spot]uint64 { return b.claims }

// FreeMaps returns the memory that a burst has left.
func (b *Backlog) FreeMaps() {
	tree.Renew(&b.incoming)
	tree.Renew(&b.blocked)
	tree.Renew(&b.claims)
}

// Block has an entry wait for another to change. If they wait in a circle, as
// after a swap, it returns the one that is to step aside.
func (b *Backlog) Block(k tree.Key, blocker uint64, byName bool) (inTheWay uint64) {
	behind := b.incoming[k]
	behind.Blocker, behind.ByName = blocker, byName
	b.incoming[k] = behind
	b.WakeOnChange(k, k.Folder.Key(blocker))
	if len(b.blocked[k]) == 0 {
		return 0 // No circle, and a long chain is spared a search for each of its files.
	}

	for range len(b.incoming) {
		if behind.ByName {
			inTheWay = behind.Blocker
		}
		if behind.Blocker == k.ID && inTheWay != 0 {
			return inTheWay
		}
		if behind.Blocker == 0 || behind.Blocker == k.ID {
			break
		}
		behind = b.incoming[k.Folder.Key(behind.Blocker)]
	}
	return 0
}

// WakeOnChange has an entry revisited when another changes.
func (b *Backlog) WakeOnChange(k, of tree.Key) {
	if b.blocked[of] == nil {
		b.blocked[of] = map[uint64]struct{}{}
	}
	b.blocked[of][k.ID] = struct{}{}
}

// Wake follows such a change.
func (b *Backlog) Wake(k tree.Key) {
	if waiting := b.blocked[k]; waiting != nil {
		delete(b.blocked, k)
		for id := range waiting {
			if behind, ok := b.incoming[k.Folder.Key(id)]; ok {
				b.incoming[k.Folder.Key(id)] = Arrival{Seq: behind.Seq, Since: behind.Since}
			}
			b.Core.Revisit(k.Folder.Key(id))
		}
	}
}

// NoteClaim keeps track of which file the remote tree gives each name to, until it has that name here.
func (b *Backlog) NoteClaim(k tree.Key, before, after *wire.Place) {
	if before != nil && b.claims[tree.SpotOf(k.Folder, before)] == k.ID {
		delete(b.claims, tree.SpotOf(k.Folder, before))
	}
	if after != nil {
		b.claims[tree.SpotOf(k.Folder, after)] = k.ID
	}
}

// Excused reports whether an entry that is behind waits, in the end, for a person.
func (b *Backlog) Excused(k tree.Key) bool { return b.ExcusedIn(k, b.Core.WaitsForPerson) }

// ExcusedIn is Excused for one who gives up on the unsent changes of some folders.
func (b *Backlog) ExcusedIn(k tree.Key, stuck func(*tree.Folder) bool) bool {
	for range len(b.incoming) + 1 {
		behind, ok := b.incoming[k]
		switch {
		case b.Core.IsQueued(k):
			return stuck(k.Folder)
		case b.Core.IsSettling(k):
			return false
		case !ok || behind.Held:
			return b.Core.Get(k).Entry != nil
		case behind.Blocker == 0:
			return false
		}
		k.ID = behind.Blocker
	}
	return false
}

// HasShown reports whether an entry has caught up with a revision, or waits for a person.
func (b *Backlog) HasShown(k tree.Key, seq uint64) bool {
	behind, isBehind := b.incoming[k]
	return k.Folder.Cursor.GetSeq() >= seq && (!isBehind || behind.Seq > seq || b.Excused(k))
}

// Lag judges a long backlog by a sample.
func (b *Backlog) Lag() *wire.Lag {
	lag, seen := &wire.Lag{}, 0
	for k, behind := range b.incoming {
		if seen++; seen > report.MaxProblems {
			lag.Files = uint32(int(lag.Files) * len(b.incoming) / report.MaxProblems)
			break
		} else if k.Folder.Member && !b.Excused(k) {
			lag.Files, lag.LongestMs = lag.Files+1, max(lag.LongestMs, time.Since(behind.Since).Milliseconds())
		}
	}
	return lag
}
