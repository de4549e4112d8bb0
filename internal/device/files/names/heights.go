package names

import (
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// HeightsCore keeps with each directory a bound on how many levels it spans, so that a move is checked against
// the limit on depth without a walk. A bound that is not known leaves all above it unknown too. The core must be locked.
type HeightsCore interface {
	tree.Host
	// SetHeight stores a directory's bound.
	SetHeight(k tree.Key, levels int)
	// PublishNow queues the op for an entry's move or deletion.
	PublishNow(tree.Key)
}

// RaiseHeight runs when an entry has come to a place.
func RaiseHeight(c HeightsCore, e tree.File) {
	for above := tree.Parent(c, e); above.Entry != nil && !above.IsRoot(); e, above = above, tree.Parent(c, above) {
		height := min(e.Levels()+1, wire.MaxDepth+1)
		if height <= above.Levels() {
			return
		}
		c.SetHeight(above.Key, height)
	}
}

// FitsDepth reports whether an entry spans at most so many levels, and tightens the bounds that say otherwise.
func FitsDepth(c HeightsCore, e tree.File, levels int) bool {
	if e.Levels() <= levels || levels <= 0 {
		return e.Levels() <= levels
	}
	below := 0
	// The servers still count what has left, until an op says so.
	for _, id := range slices.Sorted(c.Leavers(e.Key)) {
		if leaver := c.Get(e.Folder.Key(id)); leaver.Levels() >= levels {
			c.PublishNow(leaver.Key)
		} else {
			below = max(below, leaver.Levels())
		}
	}
	for _, id := range slices.Collect(c.Children(e.Key)) {
		if stored := c.Peek(e.Folder.Key(id)); stored != nil && stored.Kind != wire.Kind_DIRECTORY && levels > 1 {
			below = max(below, 1) // A million files must not all be loaded.
			continue
		}
		child := c.Get(e.Folder.Key(id))
		if !FitsDepth(c, child, levels-1) {
			return false
		}
		below = max(below, child.Levels())
	}
	c.SetHeight(e.Key, below+1)
	return true
}
