package files

import (
	"maps"
	"slices"
	"syscall"

	"vouch/internal/wire"
)

// Each directory keeps a bound on how many levels it spans, so that a move is checked against
// the limit on depth without a walk. A bound that is not known leaves all above it unknown too.

// raiseHeights runs when an entry has come to a place.
func (c *Core) raiseHeights(e *file) {
	for above := c.parent(e); above != nil && !above.isRoot(); e, above = above, c.parent(above) {
		height := min(e.Levels()+1, wire.MaxDepth+1)
		if height <= above.Levels() {
			return
		}
		above.Height = uint32(height)
		c.saveQuietly(above)
	}
}

// movable checks that e and all beneath it would fit under a new parent.
func (c *Core) movable(e, parent *file) error {
	switch depth := c.depth(parent); {
	case e.isDir() && c.within(parent, e):
		return syscall.EINVAL
	case depth >= c.depth(e) && !c.fits(e, wire.MaxDepth-depth):
		return syscall.ENAMETOOLONG
	}
	return c.checkUnlocked(e)
}

// fits reports whether an entry spans at most so many levels, and tightens the bounds that say otherwise.
func (c *Core) fits(e *file, levels int) bool {
	if e.Levels() <= levels || levels <= 0 {
		return e.Levels() <= levels
	}
	below := 0
	// The servers still count what has left, until an op says so.
	for _, id := range slices.Sorted(maps.Values(e.folder.vacated[e.id])) {
		if leaver := c.get(key{e.folder, id}); leaver.Levels() >= levels {
			c.publish(leaver, true)
		} else {
			below = max(below, leaver.Levels())
		}
	}
	for _, id := range c.lastParts(nameTable.in(e.folder, e.id)) {
		if stored := c.peek(key{e.folder, id}); stored != nil && stored.Kind != wire.Kind_DIRECTORY && levels > 1 {
			below = max(below, 1) // A million files must not all be loaded.
			continue
		}
		child := c.get(key{e.folder, id})
		if !c.fits(child, levels-1) {
			return false
		}
		below = max(below, child.Levels())
	}
	e.Height = uint32(below + 1)
	c.saveQuietly(e)
	return true
}
