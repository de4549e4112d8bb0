package files

import "vouch/internal/device/transfers"

// keptForBytes reports whether the deletion of a file, or of a directory above it, waits for an ignored file that is owed its bytes, or for its copy in another folder.
func (c *Core) keptForBytes(e *file) (kept, keepsTurn bool) {
	owed := c.owedFrom(e)
	if owed != nil && owed.folder != e.folder {
		keepsTurn = c.moves().Await(e.view(), owed.shared())
	} else if owed != nil {
		c.backlog.WakeOnChange(e.shared(), owed.shared())
	}
	return owed != nil, keepsTurn
}

func (c *Core) awaitsCopy(e *file) bool {
	if len(c.all) < 2 {
		return false
	}
	owed := c.owedFrom(e)
	return owed != nil && owed.folder != e.folder
}

func (c *Core) owedFrom(e *file) *file {
	if e.Place == nil && e.Saved.GetPartial() {
		for owed := range c.owed().All(e.folder.shared(), e.Saved.Body) {
			return c.own(owed)
		}
	}
	for _, id := range e.folder.vacated[e.id] {
		child := c.get(key{e.folder, id})
		if child.Place != nil && c.leavesSync(child, child.Place) {
			c.publish(child, true)
		}
		if child.Place == nil {
			if owed := c.owedFrom(child); owed != nil {
				return owed
			}
		}
	}
	if copied, waits := c.moves().Awaited(e.view()); waits && c.get(ownKey(copied)) != nil {
		return c.get(ownKey(copied))
	}
	return nil
}

func (c *Core) owed() transfers.Owed {
	return transfers.Owed{Set: c.transfers, Index: c.index, Table: owedTable}
}
