package files

import (
	"fmt"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// A program that fills an ignored directory and then renames it means the new name as its marker. If
// the files may not share the directory's commit, they go under a hidden name, and the rename follows them.

// publishStaged reports false, having done nothing, if a new directory can simply be created.
func (c *Core) publishStaged(top *file) bool {
	top.justFreed = false
	if _, claimed := c.claims[spotOf(top.folder, top.Place)]; claimed || c.staging != nil || top.Alive() || c.leaver(top.folder, top.Place) != nil {
		return false // It is to be merged with another, as only a creation is.
	}
	all, bytes := c.asSaved(top)[1:], uint64(0)
	for _, e := range all {
		bytes += e.Saved.GetContent().GetSize()
	}
	if bytes <= wire.MaxInlineBlockBytes && len(all) < wire.MaxCommitOps {
		return false
	}
	c.enqueue(top, wire.Op_CREATE)
	created := c.queued[top.key][len(c.queued[top.key])-1]
	c.changeOp(created, func() { created.Op.Place = placeIn(top.Place.Directory, fmt.Sprintf(".arriving-%x", top.id)) })
	top.Agreed = &entry.Agreed{Parent: created.Op.Id, Place: created.Op.Place}
	c.save(top)
	c.staging = top
	for _, e := range all {
		c.publish(e, true)
	}
	c.staging = nil
	c.setTurn(top, 0)
	c.enqueue(top, wire.Op_MOVE)
	return true
}
