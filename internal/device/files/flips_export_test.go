package files

import "bytes"

// FlipQueuedName changes a bit of a name in each queued op, and in the index's copy too if both is set.
func (c *Core) FlipQueuedName(name string, both bool) {
	c.locked(func() {
		for _, ops := range c.queued {
			for _, o := range ops {
				if string(o.Op.Place.Name) != name {
					continue
				}
				o.Op = o.Op.CloneVT()
				o.Op.Place.Name[0] ^= 1
				if stored := bytes.Clone(c.index.Get(queueTable.in(o.folder, o.Position))); both { // As it was put there: the table mends a later flip.
					stored[bytes.Index(stored, []byte(name))] ^= 1
					c.index.Put(queueTable.in(o.folder, o.Position), stored)
				}
			}
		}
	})
}
