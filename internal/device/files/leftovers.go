package files

import (
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
)

// auditor is the state of the long jobs that compare the disk with the index.
type auditor struct {
	sweepMu   clock.Mutex         // One search for leftovers at a time. Taken before the core's lock.
	leftovers map[uint64]struct{} // Bodies in which that search has found no use yet.
	examined  map[*op]time.Time   // See examineResting.
}

// sweepLeftovers makes garbage of the bodies that nothing uses, which crashes leave behind.
func (c *Core) sweepLeftovers() (found bool, err error) {
	stored, err := c.store.List()
	c.findLeftovers(stored, func() {
		for body := range c.leftovers {
			found = found || c.index.Get(garbageTable.key(body)) == nil
			c.index.Put(garbageTable.key(body), present)
		}
	})
	return found, err
}

// findLeftovers fills c.leftovers, and calls then with the core locked. A body
// that changes hands during the search is struck off by its transaction.
func (c *Core) findLeftovers(stored []content.ID, then func()) {
	c.sweepMu.Lock()
	defer c.sweepMu.Unlock()
	candidates := make(map[uint64]struct{}, len(stored))
	for _, body := range stored {
		candidates[uint64(body)] = struct{}{}
	}
	c.locked(func() { c.leftovers = candidates })
	for _, f := range c.allFolders() {
		c.skimEntries(f, func(_ uint64, p entry.Plain) bool { delete(candidates, p.Body); return false }, func(e *file) {
			for _, body := range entry.BodiesOf(e.Entry) {
				delete(candidates, body)
			}
		})
	}
	c.locked(func() {
		for body := range c.borrowers {
			delete(candidates, body)
		}
		then()
		c.leftovers = nil
	})
}
