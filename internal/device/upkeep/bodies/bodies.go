// Package bodies counts who uses each stored file. Entries and ops may share one, and it is garbage once the last of them has let go.
//
// It is a part of the core, as package tree describes. Methods need the core locked unless they say otherwise.
package bodies

import (
	"iter"
	"maps"
	"slices"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
)

// Tables are a Count's in the index.
type Tables struct{ Shared, Garbage tree.Table }

// Core is what a Count needs of the device.
type Core interface {
	tree.Host
	// Borrowed yields the bodies that queued ops use.
	Borrowed() iter.Seq[uint64]
}

// Count is the users of all of a device's bodies.
type Count struct {
	core   Core
	index  *index.Index
	store  *content.Store
	tables Tables

	touched   map[uint64]uses     // By this transaction.
	searching clock.Mutex         // One search for leftovers at a time. Taken before the core's lock.
	leftovers map[uint64]struct{} // Those in which that search has found no use yet.
}

type uses struct {
	before, after uint64
	known         uint64 // It had at least this many, touched or not.
}

// New returns a Count of what an index says.
func New(core Core, ix *index.Index, store *content.Store, tables Tables) *Count {
	return &Count{core: core, index: ix, store: store, tables: tables, touched: map[uint64]uses{}}
}

// Use notes that one user went from some bodies to others. Whoever shares a body
// that has a single user must save that user in the same transaction, or call Join.
func (c *Count) Use(before, after []uint64) {
	for _, body := range before {
		u := c.touched[body]
		u.before++
		c.touched[body] = u
	}
	for _, body := range after {
		u := c.touched[body]
		u.after++
		c.touched[body] = u
	}
}

// Join precedes the use of a body that may be somebody else's. The shared
// table does not tell a single user from none, but the garbage table does.
func (c *Count) Join(body uint64) {
	if !c.IsGarbage(body) {
		u := c.touched[body]
		u.known = 1
		c.touched[body] = u
	}
}

// Sharers counts a body's users as of the last transaction. It is zero for one.
func (c *Count) Sharers(body uint64) uint64 {
	return tree.DecodeCount(c.index.Get(c.tables.Shared.Key(body)))
}

// IsGarbage reports a body that nothing uses.
func (c *Count) IsGarbage(body uint64) bool { return c.index.Get(c.tables.Garbage.Key(body)) != nil }

// Garbage lists those.
func (c *Count) Garbage() []uint64 { return tree.LastParts(c.index, c.tables.Garbage.Key()) }

// Discard makes garbage of a body that never had a user.
func (c *Count) Discard(body uint64) { c.index.Put(c.tables.Garbage.Key(body), tree.Present) }

// Forget runs once the removal of garbage is durable.
func (c *Count) Forget(body uint64) { c.index.Delete(c.tables.Garbage.Key(body)) }

// EndTransaction must follow each one's last Use.
func (c *Count) EndTransaction() {
	for body, u := range c.touched {
		if delete(c.leftovers, body); u.before == u.after {
			continue
		}
		count := max(c.Sharers(body), u.before, u.known) + u.after - u.before
		if count > 1 {
			c.index.Put(c.tables.Shared.Key(body), tree.EncodeCount(count))
		} else {
			c.index.Delete(c.tables.Shared.Key(body))
		}
		if count == 0 {
			c.Discard(body)
		} else {
			c.Forget(body)
		}
	}
	if len(c.touched) > tree.Chunk {
		c.touched = map[uint64]uses{}
	}
	clear(c.touched)
}

// Sweep makes garbage of the bodies that nothing uses, which crashes leave behind. The core is not locked.
func (c *Count) Sweep() (found bool, err error) {
	stored, err := c.store.List()
	c.Search(stored, func(leftovers map[uint64]struct{}) {
		for body := range leftovers {
			found = found || !c.IsGarbage(body)
			c.Discard(body)
		}
	})
	return found, err
}

// Leftovers returns, in order, those of some bodies that nothing uses. The core is not locked.
func (c *Count) Leftovers(stored []content.ID) (bodies []uint64) {
	c.Search(stored, func(leftovers map[uint64]struct{}) { bodies = slices.Sorted(maps.Keys(leftovers)) })
	return bodies
}

// Search finds those too, and calls then with the core locked. A body
// that changes hands during the search is struck off by its transaction.
func (c *Count) Search(stored []content.ID, then func(leftovers map[uint64]struct{})) {
	c.searching.Lock()
	defer c.searching.Unlock()
	candidates := make(map[uint64]struct{}, len(stored))
	for _, body := range stored {
		candidates[uint64(body)] = struct{}{}
	}
	c.core.Locked(func() { c.leftovers = candidates })
	for _, f := range tree.AllFolders(c.core) {
		c.core.Skim(f, func(_ uint64, p entry.Plain) bool { delete(candidates, p.Body); return false }, func(e tree.File) {
			for _, body := range entry.BodiesOf(e.Entry) {
				delete(candidates, body)
			}
		})
	}
	c.core.Locked(func() {
		for body := range c.core.Borrowed() {
			delete(candidates, body)
		}
		then(candidates)
		c.leftovers = nil
	})
}
