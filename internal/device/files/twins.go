package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// The servers merge a new directory with one that has its name. If its creation has to wait, it is given up
// here, as if the other had been there all along. Otherwise nothing that colleagues put in that would show.

// joinTwin returns the directory that has taken e's stead, or nil. The caller then redirects the ops that name e.
func (c *Core) joinTwin(e *file) *file {
	twin, ops := c.get(key{e.folder, c.claims[spotOf(e.folder, e.Place)]}), c.queued[e.key]
	if !e.isDir() || e.Remote != nil || twin == nil || !twin.Alive() || !twin.isDir() || c.hasOwnChanges(twin) || twin.exists() && c.within(twin, e) || !c.mayGiveWay(e) ||
		ops[0].Op.Verb != wire.Op_CREATE || !order.OnlyEdit(ops[1:], (*op).request) || e.Agreed == nil || e.Vacated() {
		return nil
	}
	e.AttributesUnsent = e.AttributesUnsent || len(ops) > 1
	if ops[0].State == outbox.Sent || ops[0].Outcome != nil {
		c.reassign(ops, key{e.folder, c.newID()})
	}
	for _, o := range slices.Clone(c.queued[e.key]) {
		c.drop(o)
		c.uncompacted[e.folder] = max(c.uncompacted[e.folder], o.Position)
	}
	e.Landed, e.Agreed = twin.id, &entry.Agreed{Parent: twin.Remote.Id, Place: e.Place}
	c.merge(e)
	c.endDefeat(e.key)
	return twin
}

// redirect has queued ops name the twins of some directories instead.
func (c *Core) redirect(twins map[key]uint64) {
	if len(twins) == 0 {
		return
	}
	c.compactQueues()
	for _, f := range c.all {
		inTwin := func(place *wire.Place) *wire.Place {
			if twin, ok := twins[key{f, place.GetDirectory()}]; ok {
				return placeIn(twin, string(place.Name))
			}
			return place
		}
		for _, o := range f.queue.Ops {
			if inTwin(o.Op.Place) == o.Op.Place && inTwin(o.From) == o.From {
				continue
			}
			if at := spotOf(f, o.Op.Place); c.deletions[at] == o {
				delete(c.deletions, at)
				c.deletions[spotOf(f, inTwin(o.Op.Place))] = o
			}
			c.changeOp(o, func() {
				o.Op = o.Op.CloneVT() // A commit may be on its way with the old one.
				o.Op.Place, o.From = inTwin(o.Op.Place), inTwin(o.From)
			})
		}
	}
}
