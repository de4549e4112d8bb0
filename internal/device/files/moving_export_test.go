package files

import "bytes"

// PretendSixthReleaseMoves leaves of each move's record only what that release stored.
func (c *Core) PretendSixthReleaseMoves() {
	const stored = 26
	c.locked(func() {
		for _, f := range c.all {
			for _, t := range []table{movingTable, movedTable} {
				for _, id := range c.lastParts(t.in(f)) {
					c.index.Put(t.in(f, id), bytes.Clone(c.index.Get(t.in(f, id))[:stored]))
				}
			}
		}
		c.deleteAll(copiedTable.key())
	})
}
