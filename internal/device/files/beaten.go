package files

import (
	"bytes"
	"slices"
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/device/order"
	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

// A save that has lost its race keeps its file's name until the servers say so, which is usually at once. If its
// commit has to wait, it moves to a conflict name here, so that the winner is not late. The servers are told, so that they make it a copy too.

const beatenPatience = 3 * time.Second

// defeat says that a file's changes have lost to a revision.
type defeat struct {
	since   time.Time
	parents [][]byte // An op that follows one of these has lost.
}

// noteRival runs before a revision from elsewhere enters the remote tree.
func (c *Core) noteRival(e *file, revision *wire.Revision) {
	if revision.Kind != wire.Kind_FILE || revision.Deleted {
		return
	}
	if other := c.at(e.folder, revision.Place); other != nil && other.Remote == nil && other != e {
		c.noteDefeat(other)
	}
	ops := c.queued[e.key]
	switch {
	case !e.Alive() || e.Agreed == nil || len(ops) == 0 && e.Unsent == nil && e.Draft == nil:
	case slices.ContainsFunc(ops, func(o *op) bool { return bytes.Equal(o.Op.Id, revision.Id) }):
	case !entry.SameContent(e.Remote.Content, revision.Content):
		parents := [][]byte{e.Agreed.Parent}
		for _, o := range ops {
			parents = append(parents, o.Op.Parent)
		}
		c.noteDefeat(e, parents...)
	}
}

// noteStaleSave follows every change to an entry. A save that was not made from what its file holds hides that too.
func (c *Core) noteStaleSave(e *file) {
	if e.Unsent.GetParent() != nil && e.Alive() {
		c.noteDefeat(e)
	}
}

func (c *Core) noteDefeat(e *file, parents ...[]byte) {
	known, ok := c.defeats[e.key]
	if !ok {
		known.since = time.Now()
		c.attend.raise()
	}
	if parents != nil {
		known.parents = parents
	}
	c.defeats[e.key] = known
}

// giveWayToWinners runs now and then, while there are defeats.
func (c *Core) giveWayToWinners() {
	for k, lost := range c.defeats {
		switch e, ops := c.get(k), c.queued[k]; {
		case !e.exists() || len(ops) == 0 && e.Unsent == nil && e.Draft == nil:
			delete(c.defeats, k)
		case time.Since(lost.since) < beatenPatience || len(ops) == 0 || !k.folder.queue.MaySend() || e.Landed != 0:
		case slices.ContainsFunc(ops, func(o *op) bool { return o.Outcome != nil || o.State == outbox.Sent }):
		case e.Remote == nil:
			c.giveUpName(e, ops)
		case !slices.ContainsFunc(ops, func(o *op) bool { return o.Op.Verb != wire.Op_SET_ATTRIBUTES && o.Op.Verb != wire.Op_MOVE }):
			c.takeContentBeneath(e, ops)
		default:
			c.giveUpFile(e, ops, lost)
		}
	}
}

// differFrom reports whether ops save content, and none that the servers would merge with a revision.
func differFrom(ops []*op, revision *wire.Revision) bool {
	return slices.ContainsFunc(ops, func(o *op) bool { return o.Op.Content != nil }) &&
		!slices.ContainsFunc(ops, func(o *op) bool { return o.Op.Content != nil && entry.SameContent(o.Op.Content, revision.Content) })
}

// giveUpFile shows a file's queued saves as another file, which becomes their conflict copy.
func (c *Core) giveUpFile(e *file, ops []*op, lost defeat) {
	parent := ops[0].Op.Parent
	if !order.Continue(&wire.Op{Id: parent}, ops, (*op).request) || !differFrom(ops, e.Remote) || !c.couldShowWinner(e) {
		return
	}
	switch copied := c.copyEndingIn(e, parent); {
	case copied == nil:
		if !bytes.Equal(parent, noRevision) && !slices.ContainsFunc(lost.parents, func(other []byte) bool { return bytes.Equal(other, parent) }) {
			return
		}
		copied = c.add(key{e.folder, c.newID()}, e.Kind)
		copied.Keep, copied.ConflictOf = e.Keep, e.id
		c.showSavesAs(e, copied, c.freePlace(e.folder, e.Place))
	case copied.Draft != nil || copied.Unsent != nil || copied.AttributesUnsent || copied.Vacated() || copied.Link != 0 || c.inUse(copied):
		return
	default:
		c.retireNode(copied)
		c.showSavesAs(e, copied, copied.Place)
	}
	delete(c.defeats, e.key)
}

// takeContentBeneath shows new content in a file that was only moved or touched here. The servers will keep both changes.
func (c *Core) takeContentBeneath(e *file, ops []*op) {
	if !e.Alive() || e.Saved == nil || entry.SameContent(e.Saved.Content, e.Remote.Content) || e.Agreed == nil || e.Vacated() || e.Link != 0 ||
		e.Draft != nil || e.Unsent != nil || e.AttributesUnsent || c.inUse(e) || c.isOffline(e.folder) || e.folder.Rebuilding {
		return
	}
	if own := e.Saved.Attributes; c.replace(e) {
		if slices.ContainsFunc(ops, func(o *op) bool { return o.Op.Verb == wire.Op_SET_ATTRIBUTES }) {
			e.Saved.Attributes = &wire.Attributes{Mode: own.GetMode(), Xattrs: own.GetXattrs(), MtimeNs: e.Remote.Attributes.GetMtimeNs()}
		}
		delete(c.defeats, e.key)
	}
}

// copyEndingIn returns the conflict copy, committed or not, that an op with some parent would continue, or nil.
func (c *Core) copyEndingIn(original *file, parent []byte) *file {
	f := original.folder
	ids := c.lastParts(conflictTable.in(f))
	if i := slices.IndexFunc(f.queue.Ops, func(o *op) bool { return bytes.Equal(o.Op.Id, parent) }); i >= 0 {
		ids = []uint64{f.queue.Ops[i].Entry}
	}
	for _, id := range ids {
		if e := c.get(key{f, id}); e != original && e.exists() && bytes.Equal(e.Agreed.GetParent(), parent) {
			return e
		}
	}
	return nil
}

// showSavesAs gives a file's last save and its queued ops to their conflict copy. The file then follows the servers.
func (c *Core) showSavesAs(e, copied *file, place *wire.Place) {
	kept, ops := e.CloneVT(), c.queued[e.key]
	copied.Place, copied.Inode, copied.Saved, copied.Earlier = place, c.newID(), kept.Saved, kept.Earlier
	copied.Agreed = &entry.Agreed{Parent: kept.Agreed.Parent, Place: place}
	c.stampArrival(copied.Saved)
	c.stamp(copied)
	c.invalidate(copied, place)
	c.noteSynced(e.folder, place)
	c.keepApart(ops[0])
	c.reassign(ops, copied.key)
	c.save(e)
	c.save(copied)
}

// keepApart stops a save from merging with the winner, where what is done to its copy would follow it.
func (c *Core) keepApart(o *op) {
	o.Op.ShownAsCopy = true
	c.saveOp(o)
}

// giveUpName moves a new file aside for the one that the servers have under its name.
func (c *Core) giveUpName(e *file, ops []*op) {
	winner := c.get(key{e.folder, c.claims[spotOf(e.folder, e.Place)]})
	if winner == nil || !winner.Alive() || winner.Kind != wire.Kind_FILE || winner.Place != nil || winner.Agreed != nil || len(c.queued[winner.key]) > 0 ||
		winner.Remote.Device == c.cfg.Device || c.isOffline(e.folder) || e.folder.Rebuilding {
		return
	}
	if first := ops[0].Op; first.Verb == wire.Op_CREATE && first.Place.EqualVT(e.Place) && order.OnlyEdit(ops[1:], (*op).request) && differFrom(ops, winner.Remote) &&
		e.Kind == wire.Kind_FILE && e.Draft == nil && e.Unsent == nil && !e.Vacated() && c.finishing[e.key] == 0 && !c.inUse(e) {
		e.ConflictOf = winner.id
		c.keepApart(ops[0])
		c.displace(e)
		delete(c.defeats, e.key)
	}
}
